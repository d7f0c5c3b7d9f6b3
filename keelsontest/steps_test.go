package keelsontest_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// byRival makes a write that stands for another client's, in the middle of a transaction's function. It needs
// a goroutine of its own, since the SDK refuses a write through the Client that comes from that function.
func byRival(write func() error) error {
	done := make(chan error)
	go func() { done <- write() }()
	return <-done
}

func errorOf[T any](_ T, err error) error { return err }

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	flow    = keelson.NewWorkflow[string, string]("flow")
	counts  = keelson.NewCounters("count/")
	notes   = keelson.NewStreams[string]("notes/")
	jobs    = keelson.NewQueue[string]("jobs")
	answer  = keelson.NewSignal[string]("answer")
	errFull = keelson.NewError("truck_full", "the truck is full")
)

// bothWays runs a test as it is, and with a crash at every step. The outcome must not differ.
func bothWays(t *testing.T, test func(t *testing.T, env *keelsontest.Env)) {
	t.Parallel()
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash=", crash), func(t *testing.T) {
			test(t, keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: crash, RunRetention: 365 * 24 * time.Hour}))
		})
	}
}

// execute runs fn as the run "r".
func execute(t *testing.T, env *keelsontest.Env, fn func(run *keelson.Run) (string, error)) (string, error) {
	start(t, env, fn)
	return flow.Await(t.Context(), env.Client, "r")
}

func start(t *testing.T, env *keelsontest.Env, fn func(run *keelson.Run) (string, error)) {
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) { return fn(run) })
	check(t, errorOf(flow.Start(t.Context(), env.Client, "r", "", keelson.StartOptions{})))
}

func add(run *keelson.Run, key string, delta int64) error {
	_, err := keelson.Commit(run, fmt.Sprintf("%s%+d", key, delta), func(tx *keelson.Tx) (keelson.Pending[int64], error) {
		return counts.AddTx(tx, key, delta)
	})
	return err
}

func count(t *testing.T, env *keelsontest.Env, key string) int {
	t.Helper()
	entry, err := counts.Lookup(t.Context(), env.Client, key)
	check(t, err)
	return int(entry.Value)
}

func describe(t *testing.T, env *keelsontest.Env, id string) keelson.RunInfo {
	t.Helper()
	info, err := env.Client.DescribeRun(t.Context(), id)
	check(t, err)
	return info
}

func history(t *testing.T, env *keelsontest.Env, id string) *keelson.History {
	t.Helper()
	h, err := env.Client.RunHistory(t.Context(), id)
	check(t, err)
	return h
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func wantError(t *testing.T, err, target error, words ...string) {
	t.Helper()
	if !errors.Is(err, target) {
		t.Fatalf("got the error %v, want %v", err, target)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Errorf("the error %q does not say %q", err, word)
		}
	}
}

// seen gathers what steps' code saw, across attempts and replays.
type seen struct {
	mu    sync.Mutex
	items []string
}

func (s *seen) add(item any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, fmt.Sprint(item))
}

func (s *seen) all() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.items)
}

func (s *seen) distinct() []string { return slices.Compact(slices.Sorted(slices.Values(s.all()))) }

func TestCommitAppliesItsWritesOnceAndGivesTheirResults(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		check(t, errorOf(jobs.Push(t.Context(), env.Client, "cargo", keelson.PushOptions{Route: "a"})))
		got, err := execute(t, env, func(run *keelson.Run) (string, error) {
			popped, err := keelson.Commit(run, "load", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[string]], error) {
				_, _ = counts.AddTx(tx, "{a}", 1)
				_, _ = notes.AppendTx(tx, "{a}", "loaded")
				_, _ = counts.AddTx(tx.Outbox(), "elsewhere", 5)
				return jobs.PopTx(tx, keelson.PopOptions{})
			})
			job, popErr := popped.Get()
			if err != nil || popErr != nil {
				return "", errors.Join(err, popErr)
			}
			return keelson.Commit(run, "ack", func(tx *keelson.Tx) (string, error) { return job.Payload, job.AckTx(tx) })
		})
		check(t, err)
		want(t, "result", got, "cargo")
		want(t, "counts", []int{count(t, env, "{a}"), count(t, env, "elsewhere")}, []int{1, 5})
		left, err := jobs.Describe(t.Context(), env.Client)
		check(t, err)
		want(t, "jobs left", left, keelson.QueueInfo{})

		var effects []string
		for _, e := range history(t, env, "r").Steps[0].Effects {
			effects = append(effects, fmt.Sprintf("%s %s %v", e.Kind, e.Name, e.Sent))
		}
		want(t, "effects", effects, []string{"add count/{a} false", "append notes/{a} false", "pop jobs false", "add count/elsewhere true"})
	})
}

func TestConflictRunsTheCodeAgainAndLeavesNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		got, err := execute(t, env, func(run *keelson.Run) (string, error) {
			return keelson.Commit(run, "read", func(tx *keelson.Tx) (string, error) {
				rival, err := counts.LookupTx(tx, "{a}rival")
				if rival.Value < 3 {
					err = errors.Join(err, byRival(func() error { return errorOf(counts.Add(t.Context(), env.Client, "{a}rival", 1)) }))
				}
				if rival.Value == 1 {
					return "", keelson.Permanent(errFull) // rests on a read that no longer holds
				}
				_, _ = counts.AddTx(tx, "{a}commits", 1)
				return fmt.Sprint(rival.Value), err
			}, keelson.StepOptions{MaxAttempts: 1})
		})
		check(t, err)
		want(t, "value read", got, "3")
		want(t, "commits", count(t, env, "{a}commits"), 1)
	})
}

func TestStepThatKeepsLosingIsPutOffAndSaysWhy(t *testing.T) {
	t.Parallel()
	env := keelsontest.New(t, keelsontest.Options{})
	var calmed atomic.Bool
	start(t, env, func(run *keelson.Run) (string, error) {
		return keelson.Commit(run, "read", func(tx *keelson.Tx) (string, error) {
			_, err := counts.LookupTx(tx, "busy")
			if !calmed.Load() {
				err = errors.Join(err, byRival(func() error { return errorOf(counts.Add(t.Context(), env.Client, "busy", 1)) }))
			}
			return "", err
		}, keelson.StepOptions{MaxAttempts: 1})
	})
	env.Sleep(0)
	if step := describe(t, env, "r").OpenSteps[0]; step.Attempts != 0 || !strings.Contains(step.LastError, "32 conflicts in a row") {
		t.Errorf("the open step is %+v", step)
	}
	calmed.Store(true)
	_, err := flow.Await(t.Context(), env.Client, "r")
	check(t, err)
}

func TestErrorsMatchTheSameWayInTheRunAndForItsCaller(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		_, err := execute(t, env, func(run *keelson.Run) (string, error) {
			_, err := keelson.Commit(run, "reserve", func(tx *keelson.Tx) (int, error) {
				_, _ = counts.AddTx(tx, "a", 1)
				return 0, keelson.Permanent(fmt.Errorf("truck 7: %w", errFull))
			})
			if !errors.Is(err, errFull) || errors.Is(err, keelson.ErrTimeout) {
				return fmt.Sprint("the step gave ", err), nil
			}
			return "", fmt.Errorf("book: %w", err)
		})
		wantError(t, err, errFull, "book: truck 7: the truck is full")
		want(t, "writes of a failed step", count(t, env, "a"), 0)
		want(t, "status", describe(t, env, "r").Status, keelson.RunFailed)
	})
}

func TestRefusedStepIsRecordedAndTheRunGoesOn(t *testing.T) {
	t.Parallel()
	for reason, fn := range map[error]func(tx *keelson.Tx) (string, error){
		keelson.ErrOutOfBounds: func(tx *keelson.Tx) (string, error) { return "", errorOf(counts.AddWithinTx(tx, "{a}b", -1, 0, 9)) },
		keelson.ErrTooLarge:    func(*keelson.Tx) (string, error) { return strings.Repeat("x", 1<<20+1), nil },
		keelson.ErrLeaseLost:   func(tx *keelson.Tx) (string, error) { return "", keelson.Lease("1:1@a").AckTx(tx) },
	} {
		t.Run(reason.(*keelson.Error).Code, func(t *testing.T) { //nolint:errorlint // the sentinel itself
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				_, err := execute(t, env, func(run *keelson.Run) (string, error) {
					_, err := keelson.Commit(run, "try", func(tx *keelson.Tx) (string, error) {
						_, _ = counts.AddTx(tx, "{a}", 1)
						return fn(tx)
					})
					return "", errors.Join(err, add(run, "after", 1))
				})
				wantError(t, err, reason)
				wantError(t, history(t, env, "r").Steps[0].Err, keelson.ErrRefused)
				want(t, "counts", []int{count(t, env, "{a}"), count(t, env, "after")}, []int{0, 1})
			})
		})
	}
}

func TestCallBacksOffDurablyUnderOneKey(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		var keys seen
		recovers := env.Now().Add(time.Hour)
		start(t, env, func(run *keelson.Run) (string, error) {
			return keelson.Call(run, "charge", func(_ context.Context, key string) (string, error) {
				keys.add(key)
				if env.Now().Before(recovers) {
					return "", errors.New("503")
				}
				return "paid", nil
			}, keelson.StepOptions{FirstDelay: time.Minute, MaxDelay: 8 * time.Minute})
		})
		env.Sleep(30 * time.Minute)
		info := describe(t, env, "r")
		step := info.OpenSteps[0]
		// The delays are 1, 2, 4, 8, 8... minutes, less up to half.
		if info.Status != keelson.RunWaiting || step.LastError != "503" || step.Attempts < 5 || step.Attempts > 10 || !step.WakeAt.After(env.Now()) {
			t.Errorf("after half an hour: %+v", info)
		}
		got, err := flow.Await(t.Context(), env.Client, "r")
		check(t, err)
		want(t, "result", got, "paid")
		want(t, "keys", len(keys.distinct()), 1)
	})
}

func TestCallGivesUpAtItsLastAttempt(t *testing.T) {
	t.Parallel()
	var attempts seen
	_, err := execute(t, keelsontest.New(t, keelsontest.Options{}), func(run *keelson.Run) (string, error) {
		return keelson.Call(run, "hang", func(ctx context.Context, key string) (string, error) {
			attempts.add(key)
			<-ctx.Done()
			return "", ctx.Err()
		}, keelson.StepOptions{Timeout: time.Millisecond, MaxAttempts: 3})
	})
	wantError(t, err, context.DeadlineExceeded)
	want(t, "attempts", len(attempts.all()), 3)
}

func TestKeysDifferByRunStepBranchAndGeneration(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		var keys seen
		call := func(run *keelson.Run) error {
			_, err := keelson.Call(run, "call", func(_ context.Context, key string) (int, error) { keys.add(key); return 0, nil })
			return err
		}
		flow.Handle(env.Worker, func(run *keelson.Run, in string) (string, error) {
			if err := errors.Join(call(run), call(run), keelson.Parallel(run, "both", call, call)); err != nil || in == "again" {
				return "", err
			}
			return "", flow.ContinueAsNew("again")
		})
		for _, id := range []string{"a", "b"} {
			_, err := flow.Execute(t.Context(), env.Client, id, "")
			check(t, err)
		}
		want(t, "keys", len(keys.distinct()), 2*2*4)
		want(t, "generation", describe(t, env, "a").Generation, 1)
	})
}

func TestTimeAndRandomnessAreTheSameAtEveryReplay(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		var times, numbers seen
		got, err := execute(t, env, func(run *keelson.Run) (string, error) {
			before := run.Now()
			times.add(before.UnixNano())
			numbers.add(run.Rand().Uint64())
			numbers.add(run.Rand().Uint64())
			err := errors.Join(keelson.Sleep(run, "month", 30*24*time.Hour), keelson.SleepUntil(run, "year", before.Add(365*24*time.Hour)))
			return run.Now().Sub(before).Truncate(time.Hour).String(), err
		})
		check(t, err)
		want(t, "slept", got, (365 * 24 * time.Hour).String())
		want(t, "distinct times and numbers", []int{len(times.distinct()), len(numbers.distinct())}, []int{1, 2})
	})
}

func TestSignalsAreKeptDeduplicatedAndRaceTheTimer(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		send := func(payload string, opts keelson.SignalOptions) (bool, error) {
			return answer.Send(t.Context(), env.Client, "r", payload, opts)
		}
		_, err := send("lost", keelson.SignalOptions{})
		wantError(t, err, keelson.ErrNotFound)
		for _, fresh := range []bool{true, false} {
			accepted, err := send("early", keelson.SignalOptions{Key: "k", BeforeStart: true})
			check(t, err)
			want(t, "accepted", accepted, fresh)
		}
		start(t, env, func(run *keelson.Run) (string, error) {
			var got []string
			note := func(payload string, err error) {
				if errors.Is(err, keelson.ErrTimeout) {
					payload = "timer"
				}
				got = append(got, payload)
			}
			note(answer.Wait(run, 0))
			note(answer.Wait(run, time.Hour))
			note(answer.WaitUntil(run, run.Now().Add(time.Hour)))
			note(answer.Wait(run, keelson.Forever))
			return strings.Join(got, ","), nil
		})
		for _, next := range []struct {
			after   time.Duration
			payload string
		}{{59 * time.Minute, "in time"}, {1000 * time.Hour, "late"}} {
			env.Sleep(next.after)
			want(t, "awaited signal", describe(t, env, "r").OpenSteps[0].Signal, "answer")
			_, err = send(next.payload, keelson.SignalOptions{})
			check(t, err)
		}
		got, err := flow.Await(t.Context(), env.Client, "r")
		check(t, err)
		want(t, "outcomes", got, "early,in time,timer,late")
	})
}

func TestParallelBranchesWaitTogetherAndJoinInOrder(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		branch := func(name string, hours time.Duration) func(*keelson.Run) error {
			return func(run *keelson.Run) error {
				return errors.Join(keelson.Sleep(run, name, hours*time.Hour), add(run, "sum", 1), errors.New(name))
			}
		}
		got, err := execute(t, env, func(run *keelson.Run) (string, error) {
			began := run.Now()
			err := keelson.Parallel(run, "outer", branch("slow", 5), func(run *keelson.Run) error {
				return keelson.Parallel(run, "inner", branch("middle", 3), branch("quick", 1))
			}, func(*keelson.Run) error { return nil })
			return fmt.Sprint(strings.Fields(err.Error()), run.Now().Sub(began).Truncate(time.Hour)), keelson.Parallel(run, "none")
		})
		check(t, err)
		want(t, "errors and time", got, "[slow middle quick] 5h0m0s")
		want(t, "sum", count(t, env, "sum"), 3)
	})
}

func TestCompensationsRunInReverseOnErrorAndCancel(t *testing.T) {
	t.Parallel()
	for status, cause := range map[keelson.RunStatus]error{keelson.RunFailed: keelson.ErrTimeout, keelson.RunCanceled: keelson.ErrCanceled} {
		t.Run(string(status), func(t *testing.T) {
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				reserve := func(key string) func(*keelson.Run) error {
					return func(run *keelson.Run) error {
						run.Compensate(func(run *keelson.Run) error {
							return errors.Join(keelson.Sleep(run, "pause", time.Minute), add(run, key, -1), errFull)
						})
						return add(run, key, 1)
					}
				}
				start(t, env, func(run *keelson.Run) (string, error) {
					if err := errors.Join(reserve("a")(run), keelson.Parallel(run, "legs", reserve("b"), reserve("c"))); err != nil {
						return "", err
					}
					return answer.Wait(run, time.Hour)
				})
				env.Sleep(0)
				if status == keelson.RunCanceled {
					check(t, env.Client.CancelRun(t.Context(), "r", "the shipper left"))
				}
				_, err := flow.Await(t.Context(), env.Client, "r")
				wantError(t, err, cause)
				wantError(t, err, errFull, "compensation")

				h := history(t, env, "r")
				var undone []string
				for _, step := range h.Steps {
					if step.Compensating && step.Kind == keelson.StepCommit {
						undone = append(undone, step.Name)
					}
				}
				want(t, "compensations", undone, []string{"c-1", "b-1", "a-1"})
				want(t, "status", h.Run.Status, status)
				want(t, "counts", []int{count(t, env, "a"), count(t, env, "b"), count(t, env, "c")}, []int{0, 0, 0})
			})
		})
	}
}

func TestNoStepStartsAfterACancel(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		var started seen
		start(t, env, func(run *keelson.Run) (string, error) {
			_ = keelson.Sleep(run, "nap", time.Hour)
			_, err := keelson.Call(run, "call", func(context.Context, string) (int, error) { started.add("call"); return 0, nil })
			return "", errors.Join(err, add(run, "a", 1))
		})
		env.Sleep(0)
		check(t, env.Client.CancelRun(t.Context(), "r", ""))
		_, err := flow.Await(t.Context(), env.Client, "r")
		wantError(t, err, keelson.ErrCanceled)
		want(t, "calls and writes", []int{len(started.all()), count(t, env, "a")}, []int{0, 0})
	})
}
