package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// WatchRunsGo starts some runs, and asks for each until it is gone. Their retention must be MaxAge.
func (l *Load) WatchRunsGo() {
	watchers := newCrew()
	for range 24 {
		a := l.newActor(false)
		watchers.Go(func() {
			time.Sleep(a.upTo(time.Second))
			id := "brief-" + a.unique()
			if a.try(record.Op{Kind: record.Start, Name: id, Key: record.Brief}, readPatience, a.door.send).Outcome == record.OK {
				l.eventually("ended runs go", func(context.Context) error { return a.runIsKept(id) })
			}
		})
	}
	watchers.Go(l.watchASignalExpire)
	watchers.Wait()
}

// watchASignalExpire sends one ahead of a run that never starts.
func (l *Load) watchASignalExpire() {
	const id = "never"
	l.eventually("a signal whose run never starts is listed", func(ctx context.Context) error {
		list := record.Op{}
		if err := l.auditor.undelivered(ctx, &list); err != nil {
			return err
		} else if slices.Contains(list.Items, record.Item{Name: id, Value: id, Error: string(keelson.UndeliveredNeverStarted)}) {
			return nil
		}
		// Until it is listed, each repeat is a duplicate and changes nothing.
		_, err := itemAsSent.Send(ctx, l.auditor.sdk, id, id, keelson.SignalOptions{Key: id, BeforeStart: true})
		return errors.Join(err, errors.New("it is not listed"))
	})
}

func (a *actor) runIsKept(id string) error {
	op := a.try(record.Op{Kind: record.Describe, Name: id}, time.Second, func(ctx context.Context, op *record.Op) error {
		info, err := a.sdk.DescribeRun(ctx, id)
		op.Value = string(info.Status)
		return err
	})
	if op.Code == "not_found" {
		return nil
	}
	return fmt.Errorf("%v", &op)
}
