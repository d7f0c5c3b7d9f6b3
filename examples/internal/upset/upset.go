// Package upset cancels an example's run at each of its steps in turn, while its worker crashes at all of them.
package upset

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// AtEachStep plays a story again and again. The run with that id is canceled at the first thing that the worker's observer sees,
// then at the second, and so on, until the story ends without a cancel.
func AtEachStep(t *testing.T, id string, story func(*testing.T, *keelsontest.Env)) {
	for moment := int64(1); !t.Failed(); moment++ {
		var seen atomic.Int64
		t.Run(strconv.FormatInt(moment, 10), func(t *testing.T) {
			ctx := t.Context()
			var env *keelsontest.Env
			env = keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true, Worker: keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
				if e.Phase == keelson.StepReplayed || seen.Add(1) != moment {
					return
				}
				if err := env.Client.CancelRun(ctx, id, "a test"); err != nil && !errors.Is(err, keelson.ErrRunEnded) && ctx.Err() == nil {
					t.Error(err)
				}
			}}})
			story(t, env)
		})
		if seen.Load() < moment {
			return
		}
	}
}

// Completed tells whether a run that has ended with err has completed. Otherwise it must have been canceled.
func Completed(t *testing.T, err error) bool {
	t.Helper()
	if err != nil && !errors.Is(err, keelson.ErrCanceled) {
		t.Fatalf("the run ended with %v", err)
	}
	return err == nil
}
