package load

import (
	"context"
	"fmt"
	"time"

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
	watchers.Wait()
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
