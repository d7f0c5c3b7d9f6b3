package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// auditors is how many runs are looked into at once.
const auditors = 32

// trip is one errand, as its starter knows it.
type trip struct {
	plan
	id      string
	endings []string // that it may come to
	paused  bool
}

// Errands starts workflows, signals them, and cancels, terminates or pauses some. It needs workers: see Work.
func Errands(_ context.Context, l *Load) (func(context.Context) error, error) {
	homes, fars, mailboxes := routed("home", 8), routed("far", 3), routed("mailbox", 4)
	var mu sync.Mutex
	var trips []*trip
	l.write(32, 50*time.Millisecond, func(a *actor) {
		p := plan{Token: a.token(), Home: a.pick(homes), Far: a.pick(fars), Mailbox: a.pick(mailboxes), Early: a.oneIn(4)}
		p.Nap, p.Race = a.upTo(300*time.Millisecond), time.Millisecond+a.upTo(200*time.Millisecond)
		p.Child = a.pick(homes) + "/child-" + p.Token
		t := &trip{plan: p, id: p.Home + "/" + p.Token, endings: []string{string(keelson.RunCompleted)}}
		if a.runErrand(t) {
			mu.Lock()
			defer mu.Unlock()
			trips = append(trips, t)
		}
	})
	return func(ctx context.Context) error {
		if err := audit(l, trips, func(a *actor, t *trip) error { return a.auditErrand(ctx, t) }); err != nil {
			return err
		}
		return errors.Join(l.awaitMail(ctx, mailboxes), l.seal(ctx, slices.Concat(homes, fars, mailboxes)))
	}, nil
}

func audit[T any](l *Load, items []T, look func(*actor, T) error) error {
	var group errgroup.Group
	group.SetLimit(auditors)
	for _, item := range items {
		group.Go(func() error { return look(l.newActor(), item) })
	}
	return group.Wait()
}

// insist repeats a harmless request until it is answered.
func (a *actor) insist(send func(ctx context.Context) error) {
	for a.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(a.ctx, a.upTo(2*time.Second))
		err := send(ctx)
		cancel()
		if !errors.Is(err, keelson.ErrUnavailable) && !errors.Is(err, keelson.ErrOverloaded) {
			return
		}
	}
}

// runErrand tells whether the run exists.
func (a *actor) runErrand(t *trip) bool {
	signal := func(ctx context.Context) error {
		return nudge.Send(a.client.With(ctx), t.id, t.Token, keelson.SignalOptions{Key: "only", BeforeStart: true}).Err()
	}
	start := func(ctx context.Context, op *history.Op) error {
		began, err := errand.Start(a.client.With(ctx), t.id, t.plan, keelson.StartOptions{}).Get()
		if began {
			op.Number = 1
		}
		return err
	}
	if t.Early {
		a.insist(signal)
	}
	for a.try(history.Op{Kind: history.Start, Name: t.id}, start).Outcome != history.Done || a.oneIn(4) {
		if a.ctx.Err() != nil {
			return false
		}
	}
	a.rest(t.Nap + 2*t.Race)
	a.insist(signal)
	a.insist(signal)
	a.rest(100 * time.Millisecond)
	a.meddle(t)
	ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
	defer cancel()
	_, _ = errand.Await(ctx, a.client, t.id) // only to keep pace with the workers: the audit judges
	return true
}

func (a *actor) meddle(t *trip) {
	switch a.IntN(10) {
	case 0:
		t.endings = append(t.endings, string(keelson.RunCanceled))
		a.insist(func(ctx context.Context) error { return a.client.CancelRun(ctx, t.id, "chaos") })
	case 1:
		t.endings = append(t.endings, string(keelson.RunTerminated))
		a.insist(func(ctx context.Context) error { return a.client.TerminateRun(ctx, t.id, "chaos") })
	case 2, 3:
		t.paused = true
		a.insist(func(ctx context.Context) error { return a.client.PauseRun(ctx, t.id, "chaos") })
		a.insist(func(ctx context.Context) error { return a.client.ResumeRun(ctx, t.id) })
	}
}

func (a *actor) auditErrand(ctx context.Context, t *trip) error {
	if t.paused {
		_ = a.client.ResumeRun(ctx, t.id) // a pause that went unanswered may have landed after the resume
	}
	steps, err := a.auditRun(ctx, t.id, t.endings)
	if err != nil {
		return err
	}
	a.note(history.Op{Kind: history.Slept, Name: t.id, Span: t.Nap, Values: []string{stepName(t.id, "home"), stepName(t.id, "far")}})
	if slices.ContainsFunc(steps, func(s keelson.StepRecord) bool { return s.Kind == keelson.StepChild && s.Err == nil }) {
		_, err = a.auditRun(ctx, t.Child, t.endings)
	}
	return err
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

// auditRun records how a run ended, and all that its history says that it did.
func (a *actor) auditRun(ctx context.Context, id string, endings []string) ([]keelson.StepRecord, error) {
	h, err := a.awaitEnd(ctx, id)
	if err != nil {
		return nil, err
	}
	ended := history.Op{Kind: history.Ended, Name: id, Value: string(h.Run.Status), Values: endings, Expect: fmt.Sprint(h.Run.Err)}
	undone := slices.ContainsFunc(h.Steps, func(s keelson.StepRecord) bool { return s.Compensating && s.Err == nil })
	if h.Run.Status == keelson.RunCanceled && h.Run.Workflow == "errand" && len(h.Steps) > 0 && !undone {
		ended.Value = "canceled without its compensation"
	}
	a.note(ended)
	for _, step := range h.Steps {
		switch {
		case step.Err != nil:
		case step.Kind == keelson.StepCall:
			a.note(history.Op{Kind: history.Result, Name: stepName(id, step.Name), Value: string(step.Result)})
		case step.Kind == keelson.StepCommit:
			var e effect
			if err := json.Unmarshal(step.Result, &e); err != nil {
				return nil, fmt.Errorf("step %s of run %s: %w", step.Name, id, err)
			}
			a.note(e.op())
		}
	}
	return h.Steps, nil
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
			arrived, err := streams.End(l.sessions[0].With(ctx), mailbox)
			if err == nil && arrived < sent[mailbox] {
				err = fmt.Errorf("of %d effects sent to %s, %d arrived", sent[mailbox], mailbox, arrived)
			}
			return err
		}))
	}
	return err
}
