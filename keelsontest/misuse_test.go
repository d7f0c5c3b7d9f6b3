package keelsontest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

type code = func(run *keelson.Run) error

func steps(all ...code) code {
	return func(run *keelson.Run) (err error) {
		for _, step := range all {
			err = errors.Join(err, step(run))
		}
		return err
	}
}

func write(key string) code { return func(run *keelson.Run) error { return add(run, key, 1) } }

func both(branches ...code) code {
	return func(run *keelson.Run) error { return keelson.Parallel(run, "both", branches...) }
}

func emptyCall(name string) code {
	return func(run *keelson.Run) error {
		return run.Call(name, func(context.Context, string) error { return nil })
	}
}

func nap(run *keelson.Run) error { return keelson.Sleep(run, "nap", time.Hour) }

// deploy starts the run "r" with some code, and returns the way to deploy other code under it.
func deploy(t *testing.T, env *keelsontest.Env, first code) func(code) {
	var current atomic.Pointer[code]
	current.Store(&first)
	start(t, env, func(run *keelson.Run) (string, error) { return "", (*current.Load())(run) })
	env.Sleep(0)
	return func(next code) { current.Store(&next) }
}

func TestMismatchBlocksTheRunAndAppliesNothing(t *testing.T) {
	t.Parallel()
	asCall := func(run *keelson.Run) error {
		_, err := keelson.Call(run, "a+1", func(context.Context, string) (int, error) { panic("ran") })
		return err
	}
	asBool := func(run *keelson.Run) error {
		_, err := keelson.Commit(run, "a+1", func(*keelson.Tx) (bool, error) { panic("ran") })
		return err
	}
	longNap := func(run *keelson.Run) error { return keelson.Sleep(run, "long nap", 2*time.Hour) }
	straight, forked := steps(write("a"), nap), both(nap, steps(write("a"), longNap))
	for name, change := range map[string]struct {
		old, new code
		says     string
	}{
		"name":       {straight, steps(write("new"), nap), `run flow/r, step 0: history has commit "a+1", code asked for commit "new+1"; the run goes on`},
		"kind":       {straight, steps(asCall, nap), `history has commit "a+1", code asked for call "a+1"`},
		"type":       {straight, steps(asBool, nap), `is not a bool`},
		"early end":  {straight, write("a"), `step 1: history has wait "nap", but the code has ended`},
		"in branch":  {forked, both(steps(nap, write("new")), write("b")), `step 0.1/0: history has commit "a+1", code asked for commit "b+1"`},
		"one less":   {forked, both(steps(nap, write("new"))), `step 0.1/0: history has commit "a+1", code asked for commit "new+1"`},
		"no fork":    {forked, write("new"), `step 0.0/0: history has wait "nap", code asked for commit "new+1"`},
		"after join": {steps(both(write("a")), nap), steps(both(write("a"), write("new")), nap), `history has join "both", code asked for commit "new+1"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			env := keelsontest.New(t, keelsontest.Options{})
			switchTo := deploy(t, env, change.old)
			switchTo(change.new)
			_, err := flow.Await(t.Context(), env.Client, "r")
			wantError(t, err, keelson.ErrMismatch, change.says)
			want(t, "status", describe(t, env, "r").Status, keelson.RunWaiting)

			switchTo(change.old)
			check(t, env.Client.ResumeRun(t.Context(), "r"))
			_, err = flow.Await(t.Context(), env.Client, "r")
			check(t, err)
			want(t, "counts", []int{count(t, env, "a"), count(t, env, "new")}, []int{1, 0})
		})
	}
}

func TestVersionKeepsEachRunOnItsOwnPath(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		begin := func(id string) {
			check(t, errorOf(flow.Start(t.Context(), env.Client, id, "")))
		}
		insure := func(version uint32) code {
			return func(run *keelson.Run) error {
				if !run.VersionAtLeast(version) {
					return nil
				}
				return add(run, "insured "+run.ID(), 1)
			}
		}
		finish := func(id string) {
			_, err := flow.Await(t.Context(), env.Client, id)
			check(t, err)
		}
		deployVersion := func(version uint32, c code) {
			worker := env.Deploy()
			flow.Handle(worker, func(run *keelson.Run, _ string) (string, error) { return "", c(run) }, keelson.HandleOptions{Version: version})
		}
		deployVersion(0, steps(both(write("a")), nap))
		begin("r")
		env.Sleep(0)
		deployVersion(2, steps(insure(1), both(steps(write("a"), insure(1))), nap, insure(1), insure(2)))
		finish("r")
		begin("new")
		env.Sleep(0)

		always := write("insured new")
		deployVersion(3, steps(always, both(steps(write("a"), always)), nap, always, always))
		finish("new")
		want(t, "insured steps", []int{count(t, env, "insured r"), count(t, env, "insured new")}, []int{1, 4})
	})
}

func TestAnInputThatDoesNotDecodeWaitsForCodeThatCanReadIt(t *testing.T) {
	t.Parallel()
	env := keelsontest.New(t, keelsontest.Options{})
	keelson.NewWorkflow[int, string]("flow").Handle(env.Worker, func(*keelson.Run, int) (string, error) { return "a number", nil })
	_, err := flow.Execute(t.Context(), env.Client, "r", "text")
	wantError(t, err, keelson.ErrMismatch, "its input does not fit")

	flow.Handle(env.Deploy(), func(_ *keelson.Run, in string) (string, error) { return in, nil })
	out, err := flow.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "result", out, "text")
}

func TestPanicBacksOffAndCannotBeSwallowed(t *testing.T) {
	t.Parallel()
	inStep := func(run *keelson.Run) error {
		defer func() { _ = recover() }()
		_, err := keelson.Call(run, "call", func(context.Context, string) (int, error) { panic("boom") })
		return err
	}
	for name, broken := range map[string]code{
		"workflow": func(*keelson.Run) error { panic("boom") },
		"step":     steps(inStep, write("past the panic")),
		"branch":   both(nap, func(*keelson.Run) error { panic("boom") }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			env := keelsontest.New(t, keelsontest.Options{})
			switchTo := deploy(t, env, nap)
			switchTo(steps(nap, broken))
			_, err := flow.Await(t.Context(), env.Client, "r")
			wantError(t, err, keelson.ErrPanic, "boom", "misuse_test.go")
			var failing []string
			for run, err := range env.Client.Runs(t.Context(), keelson.RunFilter{Failing: true}) {
				check(t, err)
				failing = append(failing, run.ID)
			}
			want(t, "failing runs", failing, []string{"r"})
			want(t, "writes", count(t, env, "past the panic"), 0)
		})
	}
}

func TestMisusedRunWaitsForADeploy(t *testing.T) {
	t.Parallel()
	for says, misuse := range map[string]code{
		`the step "a+1" was started inside the step "outer"`: func(run *keelson.Run) error {
			_, err := keelson.Call(run, "outer", func(context.Context, string) (int, error) { return 0, add(run, "a", 1) })
			return err
		},
		`the Run from outside the parallel step "both"`: func(run *keelson.Run) error {
			return both(func(*keelson.Run) error { return add(run, "a", 1) })(run)
		},
		`the Run of a branch that has ended`: func(run *keelson.Run) error {
			var leaked *keelson.Run
			return errors.Join(both(func(arm *keelson.Run) error { leaked = arm; return nil })(run), add(leaked, "a", 1))
		},
		`the step "a+1" was started in a goroutine`: func(run *keelson.Run) error {
			done := make(chan error)
			go func() { done <- add(run, "a", 1) }()
			return <-done
		},
		`the step "now" was started in a goroutine`: func(run *keelson.Run) error {
			done := make(chan time.Time)
			for range 2 { // The second finds the run stopped. It must still return, or the run would be held for ever.
				go func() { done <- run.Now() }()
				<-done
			}
			return nil
		},
		`the step's name is empty`: func(run *keelson.Run) error { return keelson.Sleep(run, "", 0) },
		`without control characters`: func(run *keelson.Run) error {
			return run.Call("charge\n", func(context.Context, string) error {
				t.Error("a call that can never be recorded was made")
				return nil
			})
		},
		`asks for version 1, but the worker was given it as version 0`: func(run *keelson.Run) error {
			run.VersionAtLeast(1)
			return nil
		},
	} {
		t.Run(says, func(t *testing.T) {
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				_, err := execute(t, env, func(run *keelson.Run) (string, error) { return "", misuse(run) })
				wantError(t, err, keelson.ErrPanic, says)
				want(t, "writes", count(t, env, "a"), 0)

				mended := steps()
				switch { // What has begun must stay.
				case strings.Contains(says, "has ended"):
					mended = both()
				case strings.Contains(says, "outer"):
					mended = emptyCall("outer")
				}
				flow.Handle(env.Deploy(), func(run *keelson.Run, _ string) (string, error) { return "", mended(run) })
				_, err = flow.Await(t.Context(), env.Client, "r")
				check(t, err)
			})
		})
	}
}

func TestLimitsGetAClearError(t *testing.T) {
	t.Parallel()
	megabyte := strings.Repeat("x", 1<<20)
	for says, fn := range map[string]func(run *keelson.Run) (string, error){
		"the run's result": func(*keelson.Run) (string, error) { return megabyte + "x", nil },
		"257 branches":     func(run *keelson.Run) (string, error) { return "", both(make([]code, 257)...)(run) },
		"over 10000 steps": func(run *keelson.Run) (string, error) {
			for {
				run.Now()
			}
		},
		"over 8388608 bytes": func(run *keelson.Run) (_ string, err error) {
			for err == nil {
				_, err = keelson.Call(run, "fetch", func(context.Context, string) (string, error) { return megabyte, nil })
			}
			return "", err
		},
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			env := keelsontest.New(t, keelsontest.Options{})
			start(t, env, fn)
			wantError(t, errorOf(flow.Await(t.Context(), env.Client, "r")), keelson.ErrTooLarge, says)
			info := describe(t, env, "r")
			want(t, "only blocked", info.EndedAt.IsZero(), strings.HasPrefix(says, "over"))
		})
	}
}

func TestDeferredStepDoesNothingWhenTheRunLeavesMemory(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		deploy(t, env, func(run *keelson.Run) (err error) {
			defer func() { err = add(run, "deferred", 1) }()
			defer func() { _ = recover() }()
			return nap(run)
		})
		want(t, "while it waits", count(t, env, "deferred"), 0)
		env.Sleep(time.Hour)
		want(t, "once it has returned", count(t, env, "deferred"), 1)
	})
}

func TestAwaitGivesUpOnAStepThatNeverSucceeds(t *testing.T) {
	t.Parallel()
	_, err := execute(t, keelsontest.New(t, keelsontest.Options{}), func(run *keelson.Run) (string, error) {
		return keelson.Call(run, "call", func(context.Context, string) (string, error) { return "", errFull })
	})
	if !strings.Contains(fmt.Sprint(err), "has failed 1000 times: the truck is full") {
		t.Errorf("got %v", err)
	}
}

func TestExportedHistoriesReplayWithoutANode(t *testing.T) {
	t.Parallel()
	env, dir := keelsontest.New(t, keelsontest.Options{}), t.TempDir()
	original := steps(write("a"), both(write("b"), nap), write("c"))
	export := func(name string) *keelson.History {
		data, err := json.Marshal(history(t, env, "r"))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, name+".json"), data, 0o600))
		read := new(keelson.History)
		check(t, json.Unmarshal(data, read))
		return read
	}
	deploy(t, env, original)
	waiting := export("waiting")
	env.Sleep(time.Hour)
	ended := export("ended")

	workerOf := func(c code) *keelson.Worker {
		worker := keelson.NewWorker(nil, keelson.WorkerOptions{})
		flow.Handle(worker, func(run *keelson.Run, _ string) (string, error) { return "", c(run) })
		return worker
	}
	keelsontest.Replay(t, workerOf(original), filepath.Join(dir, "*.json"))
	longer, other := workerOf(steps(original, write("d"))), workerOf(steps(write("a"), both(write("b"), write("x"))))
	want(t, "a new last step, in a live run", longer.Replay(waiting), nil)
	want(t, "a new last step, in an ended run", fmt.Sprint(longer.Replay(ended)), `run flow/r: history has ended, code asked for commit "d+1"`)
	want(t, "another step", fmt.Sprint(other.Replay(waiting)), `run flow/r, step 1.1/0: history has wait "nap", code asked for commit "x+1"`)
}

func TestDeferredStepDoesNothingWhileTheWorkflowPanics(t *testing.T) {
	t.Parallel()
	env := keelsontest.New(t, keelsontest.Options{})
	guarded := func(body code) code {
		return func(run *keelson.Run) (err error) {
			defer func() { err = errors.Join(err, add(run, "deferred", 1)) }()
			return body(run)
		}
	}
	switchTo := deploy(t, env, guarded(nap))
	switchTo(guarded(steps(nap, func(*keelson.Run) error { panic("boom") })))
	_, err := flow.Await(t.Context(), env.Client, "r")
	want(t, "writes during the panic", count(t, env, "deferred"), 0)
	wantError(t, err, keelson.ErrPanic, `"deferred+1"`, "misuse_test.go")

	switchTo(guarded(steps(nap, write("a"))))
	check(t, env.Client.ResumeRun(t.Context(), "r"))
	_, err = flow.Await(t.Context(), env.Client, "r")
	check(t, err)
}

func TestRunThatCannotRecordAStepIsStillCompensated(t *testing.T) {
	t.Parallel()
	for says, broken := range map[string]code{
		"over 10000 steps": func(run *keelson.Run) (err error) {
			for err == nil {
				_, err = keelson.Call(run, "fill", func(context.Context, string) (int, error) { return 0, nil })
			}
			return err
		},
		"over 8388608 bytes": func(run *keelson.Run) (err error) {
			for size := 1 << 19; size > 0; {
				if _, err = keelson.Call(run, "fill", func(context.Context, string) ([]byte, error) { return make([]byte, size), nil }); err != nil {
					size /= 2
				}
			}
			return err
		},
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			env := keelsontest.New(t, keelsontest.Options{})
			start(t, env, func(run *keelson.Run) (string, error) {
				run.Compensate(func(run *keelson.Run) error { return add(run, "reserved", -1) })
				return "", steps(write("reserved"), broken)(run)
			})
			wantError(t, errorOf(flow.Await(t.Context(), env.Client, "r")), keelson.ErrTooLarge, says)
			wantError(t, describe(t, env, "r").Err, keelson.ErrRefused, says)
			want(t, "reserved while blocked", count(t, env, "reserved"), 1)
			check(t, env.Client.CancelRun(t.Context(), "r", ""))
			wantError(t, errorOf(flow.Await(t.Context(), env.Client, "r")), keelson.ErrCanceled)
			want(t, "left reserved", count(t, env, "reserved"), 0)
		})
	}
}
