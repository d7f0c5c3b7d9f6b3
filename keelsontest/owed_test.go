package keelsontest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestAHistoryWhoseCompensationsATerminateHasRecordedStillReplays(t *testing.T) {
	t.Parallel()
	refund := func(run *keelson.Run) error {
		return run.Call("refund", func(context.Context, string) error { return errors.New("503") }, keelson.StepOptions{FirstDelay: time.Hour})
	}
	approval := func(run *keelson.Run) error {
		return errorOf(keelson.NewSignal[string]("approved").Wait(run, time.Hour))
	}
	failing := func(undo code) code {
		return func(run *keelson.Run) error {
			run.Compensate(write("release"))
			run.Compensate(undo)
			return errors.New("no truck")
		}
	}
	for name, c := range map[string]code{
		"a call":   failing(refund),
		"a wait":   failing(approval),
		"branches": failing(both(refund, approval)),
		"a loser": func(run *keelson.Run) error {
			loser := func(run *keelson.Run) error {
				run.Compensate(refund)
				return nap(run)
			}
			return errorOf(keelson.Race(run, "first", loser, write("win")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			env := keelsontest.New(t)
			deploy(t, env, c)
			check(t, env.Client.TerminateRun(t.Context(), "r", ""))
			ended, worker := history(t, env, "r"), keelson.NewWorker(nil)
			owed := keelson.OwedFailed
			if name == "a call" || name == "a loser" { // An attempt may have had its effect.
				owed = keelson.OwedInDoubt
			}
			if last := ended.Steps[len(ended.Steps)-1]; !errors.Is(last.Err, keelson.ErrTerminated) || ended.Run.OwedCompensation != owed {
				t.Errorf("the run owes %q, and its last step is %+v", ended.Run.OwedCompensation, last)
			}
			flow.Handle(worker, func(run *keelson.Run, _ string) (string, error) { return "", c(run) })
			check(t, worker.Replay(ended))
		})
	}
}
