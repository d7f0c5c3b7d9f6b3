package keelsontest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

var (
	remark = keelson.NewSignal[string]("remark")
	napper = keelson.NewWorkflow[int, int]("napper")
)

// napFor sleeps for so many hours, and fails if they are odd.
func napFor(run *keelson.Run, hours int) (int, error) {
	if err := keelson.Sleep(run, "nap", time.Duration(hours)*time.Hour); err != nil || hours%2 == 0 {
		return hours, err
	}
	return 0, keelson.ErrTimeout
}

func TestASelectTakesWhatCameFirstAndLeavesTheRest(t *testing.T) {
	for _, lateBy := range []time.Duration{0, 6 * time.Hour, 12 * time.Hour} {
		t.Run(lateBy.String(), func(t *testing.T) {
			bothWays(t, func(t *testing.T, env *keelsontest.Env) {
				ctx := t.Context()
				napper.Handle(env.Worker, napFor)
				flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
					var seen []string
					note := func(what ...any) error {
						seen = append(seen, fmt.Sprint(what...))
						return nil
					}
					cases := []keelson.Case{
						amount.Case(func(n int) error { return note(n) }),
						remark.Case(func(s string) error { return note(s) }),
						keelson.At(run.Now().Add(9*time.Hour), func() error { return keelson.ErrTimeout }),
					}
					for _, hours := range []int{7, 2} {
						child, _ := napper.StartChild(run, "child", fmt.Sprint("child", hours), hours)
						cases = append(cases, child.Case(func(out int, err error) error {
							cases = cases[:len(cases)-1]
							return note("child:", out, err != nil)
						}))
					}
					err := keelson.Sleep(run, "busy", lateBy)
					for err == nil {
						err = keelson.Select(run, "next", cases...)
					}
					left, err := remark.Wait(run, time.Hour*24)
					return strings.Join(seen, ",") + ";" + left, err
				})
				check(t, errorOf(flow.Start(ctx, env.Client, "r", "")))
				env.Sleep(time.Hour)
				check(t, errorOf(remark.Send(ctx, env.Client, "r", "a")))
				check(t, errorOf(amount.Send(ctx, env.Client, "r", 1)))
				env.Sleep(3 * time.Hour)
				check(t, errorOf(amount.Send(ctx, env.Client, "r", 2)))
				check(t, errorOf(remark.Send(ctx, env.Client, "r", "b")))
				env.Sleep(6 * time.Hour)
				check(t, errorOf(remark.Send(ctx, env.Client, "r", "late")))
				seen, err := flow.Await(ctx, env.Client, "r")
				check(t, err)
				want(t, "the order", seen, "a,1,child:2 false,2,b,child:0 true;late")
			})
		})
	}
}

func TestASelectKeepsItsTimeOutPastWhatDoesNotDecode(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx, began := t.Context(), env.Now()
		flow.Handle(env.Worker, func(run *keelson.Run, _ string) (waited string, err error) {
			err = keelson.Select(run, "next",
				amount.Case(func(int) error { return errors.New("an amount") }),
				deposit.Case(func(keelson.Request[int, int]) error { return errors.New("a deposit") }),
				keelson.After(10*time.Hour, func() error { return nil }))
			return run.Now().Sub(began).Round(time.Hour).String(), err
		})
		check(t, errorOf(flow.Start(ctx, env.Client, "r", "")))
		env.Sleep(3 * time.Hour)
		check(t, errorOf(keelson.NewSignal[string]("amount").Send(ctx, env.Client, "r", "seven")))
		check(t, errorOf(keelson.NewSignal[int]("deposit").Send(ctx, env.Client, "r", 7)))
		matches(t, errorOf(keelson.NewUpdate[string, int]("deposit").Ask(ctx, env.Client, "r", "seven")), keelson.ErrInvalid, keelson.ErrNotApplied)
		matches(t, errorOf(keelson.NewUpdate[int, int]("amount").Ask(ctx, env.Client, "r", 7)), keelson.ErrInvalid, keelson.ErrNotApplied)
		waited, err := flow.Await(ctx, env.Client, "r")
		check(t, err)
		want(t, "the time of the time-out", waited, "10h0m0s")
		var dead []string
		for job, err := range keelson.Undelivered.DeadLetters(ctx, env.Client) {
			check(t, err)
			dead = append(dead, job.Undelivered.Signal)
		}
		want(t, "undelivered", fmt.Sprint(dead), "[amount deposit]")
	})
}

func TestASelectIsReplayedByTheNameOfWhatCame(t *testing.T) {
	t.Parallel()
	env, ctx := keelsontest.New(t), t.Context()
	deploy := func(w *keelson.Worker, signals ...string) {
		flow.Handle(w, func(run *keelson.Run, _ string) (chosen string, err error) {
			var cases []keelson.Case
			for _, name := range signals {
				cases = append(cases, keelson.NewSignal[int](name).Case(func(int) error {
					chosen = name
					return errorOf(remark.Wait(run, keelson.Forever))
				}))
			}
			err = keelson.Select(run, "next", cases...)
			return chosen, err
		})
	}
	deploy(env.Worker, "other", "amount")
	check(t, errorOf(flow.Start(ctx, env.Client, "r", "")))
	check(t, errorOf(amount.Send(ctx, env.Client, "r", 1)))
	env.Sleep(0)
	deploy(env.Deploy(), "other")
	check(t, errorOf(remark.Send(ctx, env.Client, "r", "")))
	matches(t, errorOf(flow.Await(ctx, env.Client, "r")), keelson.ErrMismatch)
	deploy(env.Deploy(), "amount", "new", "other")
	chosen, err := flow.Await(ctx, env.Client, "r")
	check(t, err)
	want(t, "the case", chosen, "amount")
}

func matches(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("got %v, want %v", err, target)
		}
	}
}
