package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// trip is one errand, as its starter knows it.
type trip struct {
	plan
	id      string
	endings []string // that it may come to
	paused  bool
}

// Workflows starts workflows, signals them, and cancels, terminates or pauses some. It needs workers: see RunWorker.
func Workflows(_ context.Context, l *Load) (Finish, error) {
	homes, fars, mailboxes := routed("home", 8), routed("far", 3), routed("mailbox", 4)
	var trips begun[*trip]
	l.write(32, 50*time.Millisecond, func(a *actor) {
		p := plan{Token: a.token(), Home: a.pick(homes), Far: a.pick(fars), Mailbox: a.pick(mailboxes), Early: a.oneIn(4)}
		p.Nap, p.Race = a.upTo(300*time.Millisecond), time.Millisecond+a.upTo(200*time.Millisecond)
		p.Child = a.pick(homes) + "/child-" + p.Token
		t := &trip{plan: p, id: p.Home + "/" + p.Token, endings: []string{string(keelson.RunCompleted)}}
		if a.runErrand(t) {
			trips.add(t)
		}
	})
	return func(ctx context.Context) error {
		if err := trips.audit(ctx, l, (*actor).auditErrand); err != nil {
			return err
		}
		return errors.Join(l.awaitMail(ctx, mailboxes), l.seal(ctx, slices.Concat(homes, fars, mailboxes)))
	}, nil
}

// runErrand tells whether the run exists.
func (a *actor) runErrand(t *trip) bool {
	signal := func(ctx context.Context) error {
		_, err := nudge.Send(ctx, a.client, t.id, t.Token, keelson.SignalOptions{Key: "only", BeforeStart: true})
		return err
	}
	start := func(ctx context.Context, op *history.Op) error {
		started, err := errand.Start(ctx, a.client, t.id, t.plan, keelson.StartOptions{})
		if started.Created {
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
	_, _ = errand.Await(ctx, a.awaiter(), t.id) // only to keep pace with the workers: the audit judges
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
