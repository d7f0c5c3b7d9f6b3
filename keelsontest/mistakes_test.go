package keelsontest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestKeelsonsOwnNoEndsACommit(t *testing.T) {
	t.Parallel()
	for says, mistake := range map[string]struct {
		code func(*keelson.Tx) error
		want error
	}{
		`no key "count/b"`: {func(tx *keelson.Tx) error { _, err := counts.GetTx(tx, "b"); return err }, keelson.ErrNotFound},
		`not as expected`:  {func(tx *keelson.Tx) error { return counts.CreateTx(tx, "a", 5) }, keelson.ErrConflict},
		`the step "step" touches`: {
			func(tx *keelson.Tx) error { return errors.Join(counts.PutTx(tx, "a", 5), counts.PutTx(tx, "b", 5)) }, keelson.ErrCrossRoute,
		},
	} {
		t.Run(says, func(t *testing.T) {
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				_, err := execute(t, env, func(run *keelson.Run) (string, error) {
					return "", errors.Join(add(run, "a", 1), run.Commit("step", mistake.code))
				})
				wantError(t, err, mistake.want, says)
				want(t, "count", count(t, env, "a"), 1)
			})
		})
	}
}

func TestAStepThatKeepsFailingIsLoggedButNotEachTime(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	env := keelsontest.New(t, keelsontest.Options{Worker: keelson.WorkerOptions{Logger: slog.New(slog.NewTextHandler(&log, nil))}})
	const attempts = 50
	_, err := execute(t, env, func(run *keelson.Run) (string, error) {
		return "", run.Call("load", func(context.Context, string) error { return errFull }, keelson.StepOptions{MaxAttempts: attempts})
	})
	wantError(t, err, errFull)
	if said := log.String(); !strings.Contains(said, `run=r step=load attempts=5 error="the truck is full"`) || strings.Count(said, "\n") > attempts/2 {
		t.Errorf("the log has:\n%s", said)
	}
}

func TestAwaitSaysWhyNothingMoves(t *testing.T) {
	t.Parallel()
	env := keelsontest.New(t, keelsontest.Options{})
	start(t, env, func(run *keelson.Run) (string, error) { return answer.Wait(run, keelson.Forever) })
	check(t, errorOf(keelson.NewWorkflow[string, string]("forgotten").Start(t.Context(), env.Client, "f", "")))
	var waits sync.WaitGroup
	for id, says := range map[string]string{"r": `waits for the signal "answer"`, "f": "call Handle", "typo": "has not started"} {
		waits.Go(func() {
			if _, err := flow.Await(t.Context(), env.Client, id); !strings.Contains(fmt.Sprint(err), says) {
				t.Errorf("the wait for %q ended with %v", id, err)
			}
		})
	}
	waits.Wait()
}
