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

func TestAMistakeThatADeployCanMendIsNotRecorded(t *testing.T) {
	t.Parallel()
	type hidden struct{ amount int }
	type invoice struct{ Total hidden }
	commit := func(fn func(*keelson.Tx) error) code {
		return func(run *keelson.Run) error { return run.Commit("step", fn) }
	}
	for name, mistake := range map[string]struct {
		code code
		says string
	}{
		"writes on two routes": {commit(func(tx *keelson.Tx) error {
			return errors.Join(counts.PutTx(tx, "a", 5), counts.PutTx(tx, "b", 5))
		}), `the step "step" touches`},
		"a value in a step": {commit(func(tx *keelson.Tx) error {
			return keelson.NewKeys[hidden]("").PutTx(tx, "a", hidden{1})
		}), "no exported field"},
		"a call's result": {func(run *keelson.Run) error {
			_, _ = keelson.Call(run, "step", func(context.Context, string) (hidden, error) { return hidden{1}, nil })
			return nil
		}, "no exported field"},
		"a child's input": {func(run *keelson.Run) error {
			_, _ = keelson.NewWorkflow[hidden, string]("child").StartChild(run, "step", "child", hidden{1})
			return nil
		}, "no exported field"},
		"a field of a call's result": {func(run *keelson.Run) error {
			_, _ = keelson.Call(run, "step", func(context.Context, string) (invoice, error) { return invoice{hidden{1}}, nil })
			return nil
		}, "unexported field"},
		"another workflow's next input": {func(*keelson.Run) error {
			return keelson.NewWorkflow[string, string]("other").ContinueAsNew("")
		}, `cannot continue as the workflow "other"`},
		"the next input": {func(*keelson.Run) error {
			return keelson.NewWorkflow[hidden, string]("flow").ContinueAsNew(hidden{1})
		}, "no exported field"},
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				booking := func(step code) func(*keelson.Run, string) (string, error) {
					return func(run *keelson.Run, _ string) (string, error) {
						run.Compensate(write("undone"))
						return "", steps(write("a"), step)(run)
					}
				}
				flow.Handle(env.Worker, booking(mistake.code))
				_, err := flow.Execute(t.Context(), env.Client, "r", "")
				wantError(t, err, keelson.ErrPanic, mistake.says)

				mended := write("b")
				if strings.HasSuffix(name, "a call's result") { // The call has been made, so it must stay.
					mended = steps(emptyCall("step"), mended)
				}
				flow.Handle(env.Deploy(), booking(mended))
				_, err = flow.Await(t.Context(), env.Client, "r")
				check(t, err)
				want(t, "counts", []int{count(t, env, "a"), count(t, env, "b"), count(t, env, "undone")}, []int{1, 1, 0})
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
