package sdktest_test

import (
	"context"
	"errors"
	"testing"

	"keelson.dev/keelson"
)

func TestNoCallerOfAnUpdateIsLeftWaitingHoweverItsRunEnds(t *testing.T) {
	f := newFixture(t, threePartitions)
	silent, question, end := keelson.NewWorkflow[bool, int]("silent"), keelson.NewUpdate[int, int]("question"), keelson.NewSignal[string]("end")
	w := keelson.NewWorker(f.client)
	silent.Handle(w, func(run *keelson.Run, answers bool) (int, error) {
		request, err := question.Wait(run, keelson.Forever)
		if err == nil && answers {
			return 0, request.Answer(run, request.Input)
		}
		switch how, err := end.Wait(run, keelson.Forever); how {
		case "fail":
			return 0, errors.New("failed")
		case "continue":
			return 0, silent.ContinueAsNew(true)
		default:
			return 0, err
		}
	})
	f.background(w.Run)
	tell := func(id string) error { return errorOf(end.Send(f.ctx, f.client, id, id)) }
	for id, stop := range map[string]func(id string) error{
		"complete": tell, "fail": tell, "continue": tell,
		"cancel":    func(id string) error { return f.client.CancelRun(f.ctx, id, "") },
		"terminate": func(id string) error { return f.client.TerminateRun(f.ctx, id, "") },
		"replace": func(id string) error {
			return errorOf(silent.Start(f.ctx, f.client, id, true, keelson.StartOptions{IfRunning: keelson.IDReplace}))
		},
	} {
		ask := func(ctx context.Context, updateID string, unread int) chan error {
			outcome := make(chan error, 1)
			go func() { outcome <- errorOf(question.Ask(ctx, f.client, id, 7, keelson.UpdateOptions{ID: updateID})) }()
			f.cluster.Await("the update to arrive", func() bool {
				info, _ := f.client.DescribeRun(f.ctx, id)
				return info.UnansweredUpdates == 1 && len(info.UnreadSignals) == unread
			})
			return outcome
		}
		f.ok(errorOf(silent.Start(f.ctx, f.client, id, false)))
		impatient, giveUp := context.WithCancel(f.ctx)
		first := ask(impatient, "taken", 0)
		giveUp()
		f.fails(received(f, first), context.Canceled, keelson.ErrOutcomeUnknown)
		taken, unread := ask(f.ctx, "taken", 0), ask(f.ctx, "unread", 1)
		f.ok(stop(id))
		f.fails(received(f, taken), keelson.ErrRunEnded, keelson.ErrOutcomeUnknown)
		if id == "continue" {
			f.ok(received(f, unread))
		} else {
			f.fails(received(f, unread), keelson.ErrRunEnded, keelson.ErrNotApplied)
		}
		again := keelson.UpdateOptions{ID: "taken", Start: silent.NewRun(true)}
		f.fails(errorOf(question.Ask(f.ctx, f.client, id, 7, again)), keelson.ErrRunEnded, keelson.ErrOutcomeUnknown)
		again.ID = "unread"
		f.gives(7)(question.Ask(f.ctx, f.client, id, 7, again))
	}
	info, err := keelson.Undelivered.Describe(f.ctx, f.client)
	f.gives(true)(info.Dead == 0, err)
}
