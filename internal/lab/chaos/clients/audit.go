package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// auditors is how many runs are looked into at once.
const auditors = 32

// begun collects the runs that writers have started, to be audited when the writers have stopped.
type begun[T any] struct {
	mu   sync.Mutex
	runs []T
}

func (b *begun[T]) add(run T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.runs = append(b.runs, run)
}

// audit looks into every run, even after one has failed.
func (b *begun[T]) audit(ctx context.Context, l *Load, look func(*actor, context.Context, T) error) error {
	var group errgroup.Group
	group.SetLimit(auditors)
	for _, run := range b.runs {
		group.Go(func() error { return look(l.newActor(), ctx, run) })
	}
	return group.Wait()
}

// awaitEnd returns the history of a run, once that has ended.
func (a *actor) awaitEnd(ctx context.Context, id string) (*keelson.History, error) {
	_, _ = keelson.NewWorkflow[struct{}, []byte]("").Await(ctx, a.client, id) // the history tells how it ended
	if ctx.Err() == nil {
		return a.client.RunHistory(ctx, id)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	info, err := a.client.DescribeRun(ctx, id)
	return nil, errors.Join(err, fmt.Errorf("run %s did not end: %+v", id, info))
}

// awaitMail waits for the effects that steps have sent, which arrive later than their runs end.
func (l *Load) awaitMail(ctx context.Context, mailboxes []string) (err error) {
	sent := map[string]uint64{}
	for _, op := range l.Ops() {
		if op.Kind == history.Effect {
			sent[op.Name]++
		}
	}
	for _, mailbox := range mailboxes {
		err = errors.Join(err, wait.Until(ctx, func() error {
			arrived, err := streams.End(ctx, l.sessions[0], mailbox)
			if err == nil && arrived < sent[mailbox] {
				err = fmt.Errorf("of %d effects sent to %s, %d arrived", sent[mailbox], mailbox, arrived)
			}
			return err
		}))
	}
	return err
}
