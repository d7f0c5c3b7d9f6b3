package keelsontest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// hoursSince is a workflow that gives its input and the whole hours since began.
func hoursSince(began time.Time) func(*keelson.Run, string) (string, error) {
	return func(run *keelson.Run, in string) (string, error) {
		return fmt.Sprint(in, " after ", int(run.Now().Sub(began.Add(-time.Minute)).Hours())), nil
	}
}

func TestEveryWayToStartARun(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx := t.Context()
		flow.HandleQueue(env.Worker, jobs, hoursSince(env.Now()))
		for i, in := range []string{"first", "first"} {
			started, err := flow.Start(t.Context(), env.Client, "twice", in, keelson.StartOptions{})
			check(t, err)
			want(t, "created", started.Created, i == 0)
		}
		check(t, errorOf(flow.Start(t.Context(), env.Client, "delayed", "delayed", keelson.StartOptions{Delay: 2 * time.Hour})))
		check(t, errorOf(jobs.Push(t.Context(), env.Client, "job", keelson.PushOptions{RunID: "queued"})))
		check(t, errorOf(jobs.Push(t.Context(), env.Client, "late job", keelson.PushOptions{RunID: "queued late", Delay: 3 * time.Hour})))
		check(t, env.Client.Transact(ctx, func(tx *keelson.Tx) error {
			_, _ = counts.AddTx(tx, "{tx}", 1)
			return errorOf(flow.StartTx(tx, "{tx}", "tx", keelson.StartOptions{}))
		}))
		for id, result := range map[string]string{
			"twice": "first after 0", "{tx}": "tx after 0", "queued": "job after 0", "delayed": "delayed after 2", "queued late": "late job after 3",
		} {
			got, err := flow.Await(ctx, env.Client, id)
			check(t, err)
			want(t, id, got, result)
		}
		_, err := keelson.NewWorkflow[int, int]("other").Await(ctx, env.Client, "twice")
		wantError(t, err, keelson.ErrInvalid, `"flow"`)
	})
}

func TestAScheduleInAZoneRunsInEachWeekOfAYearAndKnowsItsTime(t *testing.T) {
	env := keelsontest.New(t)
	zone := time.FixedZone("CST", -6*60*60)
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		at, _ := run.ScheduledAt()
		return "", add(run, at.In(zone).Format("15:04"), 1)
	})
	check(t, flow.Schedule(t.Context(), env.Client, "weekly", "30 2 * * sun", "", keelson.ScheduleOptions{Zone: "America/Chicago"}))
	env.Sleep(52 * 7 * 24 * time.Hour)
	want(t, "runs", count(t, env, "02:30")+count(t, env, "01:30"), 51)
	want(t, "runs at the end of the gap", count(t, env, "02:00"), 1)
}

func TestScheduleStartsRunsUntilItIsRemoved(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		flow.Handle(env.Worker, func(run *keelson.Run, key string) (string, error) { return "", add(run, key, 1) })
		env.Sleep(env.Now().Truncate(24 * time.Hour).Add(36 * time.Hour).Sub(env.Now())) // to noon
		wantError(t, flow.Schedule(t.Context(), env.Client, "nightly", "often", "days"), keelson.ErrInvalid)
		check(t, flow.Schedule(t.Context(), env.Client, "nightly", "0 0 * * *", "days"))
		env.Sleep(7 * 24 * time.Hour)
		check(t, env.Client.Unschedule(t.Context(), "nightly"))
		env.Sleep(7 * 24 * time.Hour)
		want(t, "runs", count(t, env, "days"), 7)
	})
}

func TestChildrenGiveTheirResultsAndErrors(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		double := keelson.NewWorkflow[int, int]("double")
		double.Handle(env.Worker, func(run *keelson.Run, n int) (int, error) {
			if n < 0 {
				return 0, errFull
			}
			return 2 * n, errors.Join(add(run, "children", 1), keelson.Sleep(run, "think", time.Hour))
		})
		got, err := execute(t, env, func(run *keelson.Run) (string, error) {
			good, _ := double.StartChild(run, "good", "good", 21, keelson.StartOptions{})
			bad, _ := double.StartChild(run, "bad", "bad", -1, keelson.StartOptions{})
			taken, _ := double.StartChild(run, "taken", run.ID(), 1, keelson.StartOptions{})
			n, err := good.Wait(run)
			_, badErr := bad.Wait(run)
			_, takenErr := taken.Wait(run)
			return fmt.Sprint(n, errors.Is(badErr, errFull), errors.Is(takenErr, keelson.ErrRefused)), err
		})
		check(t, err)
		want(t, "outcomes", got, "42 true true")
		want(t, "children run", count(t, env, "children"), 1)
		want(t, "parent", describe(t, env, "good").ParentID, "r")
	})
}

func TestPauseResumeTerminateForkAndList(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx, c := t.Context(), env.Client
		var keys seen
		start(t, env, func(run *keelson.Run) (string, error) {
			run.Compensate(func(run *keelson.Run) error { return add(run, "undone", 1) })
			err := errors.Join(add(run, "first", 1), keelson.Sleep(run, "nap", time.Hour))
			_, callErr := keelson.Call(run, "call", func(_ context.Context, key string) (int, error) { keys.add(key); return 0, nil })
			return run.ID(), errors.Join(err, callErr, keelson.Sleep(run, "rest", 24*time.Hour))
		})
		env.Sleep(0)
		wantError(t, c.ForkRun(ctx, "r", "{r}fork", 1), keelson.ErrWrongStatus)
		check(t, c.PauseRun(ctx, "r", "hold on"))
		env.Sleep(2 * time.Hour)
		info := describe(t, env, "r")
		want(t, "paused", fmt.Sprint(info.Status, " ", info.Err, " ", info.Served, " ", len(keys.all())), "paused hold on true 0")

		check(t, c.ResumeRun(ctx, "r"))
		env.Sleep(0)
		check(t, c.TerminateRun(ctx, "r", "enough"))
		_, err := flow.Await(ctx, c, "r")
		wantError(t, err, keelson.ErrTerminated, "enough")

		check(t, c.ForkRun(ctx, "r", "{r}fork", 2))
		got, err := flow.Await(ctx, c, "{r}fork")
		check(t, err)
		want(t, "fork's result", got, "{r}fork")
		want(t, "first, undone, keys", []int{count(t, env, "first"), count(t, env, "undone"), len(keys.distinct())}, []int{1, 0, 2})

		for ids, filter := range map[string]keelson.RunFilter{
			"r {r}fork": {Workflow: "flow"}, "r": {Status: keelson.RunTerminated}, "": {Workflow: "other"},
			"{r}fork": {CreatedAfter: info.CreatedAt.Add(time.Minute)},
		} {
			var listed []string
			for run, err := range c.Runs(ctx, filter) {
				check(t, err)
				listed = append(listed, run.ID)
			}
			slices.Reverse(listed)
			want(t, fmt.Sprint(filter), strings.Join(listed, " "), ids)
		}
	})
}

func TestObserverHearsEachStepOnceAsNews(t *testing.T) {
	t.Parallel()
	var events seen
	phases := map[keelson.StepPhase]string{
		keelson.StepStarting: "start", keelson.StepAcknowledged: "ack", keelson.StepFound: "found", keelson.StepReplayed: "replay",
		keelson.StepWaiting: "begin",
	}
	env := keelsontest.New(t, keelsontest.Options{Worker: keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
		events.add(fmt.Sprintf("%s %s %s %d", phases[e.Phase], e.Kind, e.Place, e.Attempts))
	}}})
	var attempts seen
	_, err := execute(t, env, func(run *keelson.Run) (string, error) {
		if err := errors.Join(add(run, "a", 1), keelson.Sleep(run, "nap", time.Hour)); err != nil {
			return "", err
		}
		return keelson.Call(run, "call", func(context.Context, string) (string, error) {
			attempts.add("")
			if len(attempts.all()) == 1 {
				return "", errors.New("503")
			}
			return "", nil
		})
	})
	check(t, err)
	want(t, "events", events.all(), []string{
		"ack take  1", "start commit 0 1", "ack commit 0 1",
		"replay take  1", "found commit 0 1", "begin wait 1 1",
		"replay take  1", "replay commit 0 1", "found wait 1 1", "start call 2 1",
		"replay take  1", "replay commit 0 1", "replay wait 1 1", "start call 2 2", "ack call 2 2",
		"replay take  1", "replay commit 0 1", "replay wait 1 1", "found call 2 1",
	})
}

func TestForkKeepsTheTimeAndRandomnessOfItsPrefixAndGetsNewKeys(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		var keys seen
		source, err := execute(t, env, func(run *keelson.Run) (string, error) {
			drawn := fmt.Sprint(run.Now().UnixMilli(), run.Rand().Uint64())
			_, err := keelson.Call(run, "charge", func(_ context.Context, key string) (int, error) { keys.add(key); return 0, nil })
			return drawn, err
		})
		check(t, err)
		env.Sleep(time.Hour)
		for from, distinct := range map[int]int{2: 1, 3: 0} {
			before, id := len(keys.distinct()), fmt.Sprint("{r}from ", from)
			check(t, env.Client.ForkRun(t.Context(), "r", id, from))
			fork, err := flow.Await(t.Context(), env.Client, id)
			check(t, err)
			want(t, "what the fork drew", fork, source)
			want(t, "new keys", len(keys.distinct())-before, distinct)
		}
	})
}

func TestTheClockWaitsForARunThatALimitIsAboutToLetBegin(t *testing.T) {
	env := keelsontest.New(t, keelsontest.Options{})
	ctx, report := t.Context(), hoursSince(env.Now())
	flow.Handle(env.Worker, func(run *keelson.Run, in string) (string, error) {
		began, err := report(run, in)
		return began, errors.Join(err, keelson.Sleep(run, "rest", 2*time.Hour))
	})
	check(t, flow.SetLimit(ctx, env.Client, keelson.Limit{Concurrency: 1}))
	for _, id := range []string{"first", "second", "third"} {
		check(t, errorOf(flow.Start(ctx, env.Client, id, id, keelson.StartOptions{})))
	}
	env.Sleep(24 * time.Hour)
	got, err := flow.Await(ctx, env.Client, "third")
	check(t, err)
	want(t, "the third run", got, "third after 4")
}
