package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// awaitUsage returns once these are the limits that hold work back.
func (f fixture) awaitUsage(want ...keelson.LimitUsage) {
	f.Helper()
	for {
		got, err := gathered(f.client.LimitUsage(f.ctx, keelson.LimitUsageFilter{Held: true}), func(u keelson.LimitUsage) keelson.LimitUsage { return u })
		f.ok(err)
		if reflect.DeepEqual(got, want) {
			return
		}
	}
}

func TestALimitOfOneHoldsAcrossPartitionsAndForJobsThatWereThereBefore(t *testing.T) {
	f := newFixture(t, threePartitions)
	const jobs = 30
	for i := range jobs {
		f.ok(errorOf(chores.Push(f.ctx, f.client, i, keelson.PushOptions{Route: fmt.Sprint(i)})))
	}
	one := keelson.LimitInfo{Queue: "chores", Limit: keelson.Limit{Concurrency: 1}}
	f.ok(chores.SetLimit(f.ctx, f.client, one.Limit))
	f.gives([]keelson.LimitInfo{one})(gathered(f.client.Limits(f.ctx), func(l keelson.LimitInfo) keelson.LimitInfo { return l }))

	popped := make(chan keelson.Job[int], jobs)
	f.background(func(ctx context.Context) error {
		for {
			job, err := chores.Pop(ctx, f.client, keelson.PopOptions{Lease: time.Hour})
			if err != nil {
				return nil
			}
			popped <- job
		}
	})
	for left := uint64(jobs); left > jobs-3; left-- {
		job := received(f, popped)
		f.awaitCounts(keelson.QueueInfo{Leased: 1, Held: left - 1})
		f.awaitUsage(keelson.LimitUsage{LimitInfo: one, Active: 1, Held: left - 1, AtConcurrency: true})
		f.ok(job.Ack(f.ctx, f.client))
	}
	f.ok(chores.RemoveLimit(f.ctx, f.client))
	f.awaitCounts(keelson.QueueInfo{Leased: jobs - 3})
	f.fails(chores.SetLimit(f.ctx, f.client, keelson.Limit{Rate: -1}), keelson.ErrInvalid)
}

func TestARunSaysWhichLimitHoldsItAndOtherKeysGoAhead(t *testing.T) {
	f := newFixture(t, threePartitions)
	errand := keelson.NewWorkflow[int, int]("errand")
	f.ok(errand.SetLimit(f.ctx, f.client, keelson.Limit{EachKey: true, Rate: 0.0001}))
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{})
	errand.Handle(worker, func(_ *keelson.Run, n int) (int, error) { return n, nil })
	f.background(worker.Run)
	start := func(id, key string) {
		f.ok(errorOf(errand.Start(f.ctx, f.client, id, 7, keelson.StartOptions{FairnessKey: key})))
	}

	start("first", "acme")
	f.gives(7)(errand.Await(f.ctx, f.client, "first"))
	start("second", "acme")
	start("other", "zenith")
	f.gives(7)(errand.Await(f.ctx, f.client, "other"))
	limit := keelson.LimitInfo{Workflow: "errand", Limit: keelson.Limit{Key: "acme", Rate: 0.0001}}
	f.awaitUsage(keelson.LimitUsage{LimitInfo: limit, Held: 1, AtRate: true})
	info, err := f.client.DescribeRun(f.ctx, "second")
	f.gives([]any{keelson.RunWaiting, &limit})([]any{info.Status, info.HeldBy}, err)

	f.ok(errand.SetLimit(f.ctx, f.client, keelson.Limit{Key: "acme", Rate: 1000}))
	f.gives(7)(errand.Await(f.ctx, f.client, "second"))
}

func TestParentsMakeRoomForTheirChildrenUnderALimitOfOne(t *testing.T) {
	f := newFixture(t, threePartitions)
	tree := keelson.NewWorkflow[int, int]("tree")
	f.ok(tree.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	var working atomic.Int32
	work := func(context.Context, string) error {
		defer working.Add(-1)
		if working.Add(1) > 1 {
			t.Error("two runs work at once")
		}
		time.Sleep(5 * time.Millisecond)
		return nil
	}
	worker := keelson.NewWorker(f.client)
	tree.Handle(worker, func(run *keelson.Run, depth int) (runs int, err error) {
		children := make([]keelson.Child[int], 2*min(depth, 1))
		for i := range children {
			if children[i], err = tree.StartChild(run, "branch", fmt.Sprint(run.ID(), "/", i), depth-1); err != nil {
				return 0, err
			}
		}
		for _, child := range children {
			n, err := child.Wait(run)
			if runs += n; err != nil {
				return 0, err
			}
			if err := run.Call("gather", work); err != nil {
				return 0, err
			}
		}
		return runs + 1, run.Call("work", work)
	})
	f.background(worker.Run)
	f.gives(7)(tree.Execute(f.ctx, f.client, "root", 2))
}

func TestAParentMakesRoomForTheChildrenThatItsCompensationsWaitFor(t *testing.T) {
	f := newFixture(t, threePartitions)
	tree := keelson.NewWorkflow[bool, int]("tree")
	f.ok(tree.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	var undone atomic.Bool
	worker := keelson.NewWorker(f.client)
	tree.Handle(worker, func(run *keelson.Run, isParent bool) (int, error) {
		if !isParent {
			return 0, keelson.Sleep(run, "nap", time.Hour)
		}
		run.Compensate(func(run *keelson.Run) error {
			return run.Call("undo", func(context.Context, string) error { undone.Store(true); return nil })
		})
		_, err := tree.StartChild(run, "branch", "leaf", false)
		return 0, errors.Join(err, errors.New("no stock"))
	})
	f.background(worker.Run)
	if _, err := tree.Execute(f.ctx, f.client, "root", true); err == nil || !undone.Load() {
		t.Errorf("the run ended with %v, and compensated is %v", err, undone.Load())
	}
}

func TestEachBoundOfALimitIsSetAndRemovedByItself(t *testing.T) {
	f := newFixture(t, threePartitions)
	leaves := func(err error, want ...keelson.Limit) {
		t.Helper()
		f.ok(err)
		f.gives(want)(gathered(f.client.Limits(f.ctx), func(l keelson.LimitInfo) keelson.Limit { return l.Limit }))
	}
	set := func(l keelson.Limit) error { return chores.SetLimit(f.ctx, f.client, l) }
	f.ok(set(keelson.Limit{Rate: 5, Burst: 9000}))
	leaves(set(keelson.Limit{Concurrency: 2}), keelson.Limit{Concurrency: 2, Rate: 5, Burst: 9000})
	f.fails(set(keelson.Limit{Concurrency: 0}), keelson.ErrInvalid)
	f.fails(set(keelson.Limit{Rate: 1e-7}), keelson.ErrInvalid) // The burst that stays would take too long.
	leaves(set(keelson.Limit{Rate: 7}), keelson.Limit{Concurrency: 2, Rate: 7, Burst: 9000})
	leaves(chores.RemoveLimit(f.ctx, f.client, keelson.RemoveLimitOptions{Concurrency: true}), keelson.Limit{Rate: 7, Burst: 9000})
	f.ok(set(keelson.Limit{Concurrency: 3}))
	leaves(chores.RemoveLimit(f.ctx, f.client, keelson.RemoveLimitOptions{Rate: true}), keelson.Limit{Concurrency: 3})
	leaves(chores.RemoveLimit(f.ctx, f.client))
}

func TestEachBoundOfARetentionIsSetAndRemovedByItself(t *testing.T) {
	f := newFixture(t, threePartitions)
	for _, change := range [][2]keelson.Retention{
		{{MaxAge: time.Hour}, {MaxAge: time.Hour}},
		{{MaxBytes: 50}, {MaxAge: time.Hour, MaxBytes: 50}},
		{{MaxAge: keelson.AnyAge}, {MaxBytes: 50}},
		{{MaxAge: time.Minute}, {MaxAge: time.Minute, MaxBytes: 50}},
		{{MaxBytes: keelson.AnySize}, {MaxAge: time.Minute}},
		{{MaxAge: keelson.AnyAge, MaxBytes: keelson.AnySize}, {}},
	} {
		f.ok(readings.Retain(f.ctx, f.client, "a", change[0]))
		info, err := readings.Describe(f.ctx, f.client, "a")
		f.gives(change[1])(info.Retention, err)
	}
}

// No job is leased at any time, so the limit has all of its room.
func TestJobsThatNobodyPopsDoNotUseUpALimit(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(chores.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 3}))
	for range 3 {
		f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{Route: "a truck that is off the road"})))
	}
	f.ok(errorOf(chores.Push(f.ctx, f.client, 2, keelson.PushOptions{Route: "a truck at work"})))
	patient, cancel := context.WithTimeout(f.ctx, 40*time.Second)
	defer cancel()
	if _, err := chores.Pop(patient, f.client, keelson.PopOptions{Route: "a truck at work"}); err != nil {
		info, _ := chores.Describe(f.ctx, f.client)
		t.Errorf("a consumer has waited 40 s for its job, under a limit of 3 leases of which none is out: %+v", info)
	}
}

// A limit of one is often a lock. To wait for a child that needs no room under it is no reason to let go.
func TestAParentKeepsItsRoomWhileItWaitsForOtherChildren(t *testing.T) {
	t.Parallel()
	for name, fails := range map[string]bool{"in a step": false, "before a compensation": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			bill, charge := keelson.NewWorkflow[bool, int]("bill"), keelson.NewWorkflow[int, int]("charge")
			f.ok(bill.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
			charging, charged := make(chan struct{}), make(chan struct{})
			worker := keelson.NewWorker(f.client, keelson.WorkerOptions{StopTimeout: -1})
			charge.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				return 0, run.Call("charge", func(context.Context, string) error { close(charging); <-charged; return nil })
			})
			bill.Handle(worker, func(run *keelson.Run, isFirst bool) (int, error) {
				if !isFirst {
					return 2, nil
				}
				_, err := bill.StartChild(run, "next", "second", false, keelson.StartOptions{Detached: true})
				payment, other := charge.StartChild(run, "pay", "payment", 0)
				if err = errors.Join(err, other, run.Call("look", func(context.Context, string) error { <-charging; return nil })); err != nil {
					return 0, err
				}
				if !fails {
					return payment.Wait(run)
				}
				run.Compensate(func(run *keelson.Run) error {
					return run.Call("undo", func(context.Context, string) error { return nil })
				})
				return 0, errors.New("no stock")
			})
			f.background(worker.Run)
			f.ok(errorOf(bill.Start(f.ctx, f.client, "first", true)))
			received(f, charging)
			f.cluster.Await("the parent to leave its worker", func() bool {
				info, err := f.client.DescribeRun(f.ctx, "first")
				return err == nil && info.Status == keelson.RunWaiting
			})
			time.Sleep(200 * time.Millisecond) // Room that was given up would go to the second run in a later entry.
			if second, err := f.client.DescribeRun(f.ctx, "second"); err != nil || second.HeldBy == nil {
				t.Errorf("the second run is %s beside the first: %v", second.Status, err)
			}
			close(charged)
			f.gives(2)(bill.Await(f.ctx, f.client, "second"))
		})
	}
}

func TestAParentMakesRoomForARunThatItWaitsForThroughOthers(t *testing.T) {
	f := newFixture(t, threePartitions)
	order, leg := keelson.NewWorkflow[int, int]("order"), keelson.NewWorkflow[int, int]("leg")
	f.ok(order.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	chain := []keelson.Workflow[int, int]{order, leg, order, leg, leg, order}
	descend := func(run *keelson.Run, depth int) (int, error) {
		if depth++; depth == len(chain) {
			return depth, nil
		}
		child, err := chain[depth].StartChild(run, "next", fmt.Sprint("run-", depth), depth)
		if err != nil {
			return 0, err
		}
		return child.Wait(run)
	}
	worker := keelson.NewWorker(f.client)
	order.Handle(worker, descend)
	leg.Handle(worker, descend)
	f.background(worker.Run)
	f.gives(len(chain))(order.Execute(f.ctx, f.client, "run-0", 0))
}

func TestAParentsCompensationsMakeRoomForARunFurtherBelow(t *testing.T) {
	f := newFixture(t, threePartitions)
	order, leg := keelson.NewWorkflow[int, int]("order"), keelson.NewWorkflow[int, int]("leg")
	f.ok(order.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	chain, undone := []keelson.Workflow[int, int]{order, leg, leg, order}, make(chan struct{}, 10)
	descend := func(run *keelson.Run, depth int) (_ int, err error) {
		if depth == 0 {
			run.Compensate(func(run *keelson.Run) error {
				return run.Call("undo", func(context.Context, string) error { undone <- struct{}{}; return nil })
			})
		}
		if depth++; depth < len(chain) {
			_, err = chain[depth].StartChild(run, "next", fmt.Sprint("run-", depth), depth)
		}
		return 0, errors.Join(err, keelson.Sleep(run, "nap", time.Hour))
	}
	worker := keelson.NewWorker(f.client)
	order.Handle(worker, descend)
	leg.Handle(worker, descend)
	f.background(worker.Run)
	f.ok(errorOf(order.Start(f.ctx, f.client, "run-0", 0)))
	f.cluster.Await("the inner order to be held", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "run-3")
		return info.HeldBy != nil
	})
	f.ok(f.client.CancelRun(f.ctx, "run-0", "no stock"))
	received(f, undone)
}

func TestAParentThatStandsAsideStillLearnsOfARunFurtherBelow(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	order, leg := keelson.NewWorkflow[bool, int]("order"), keelson.NewWorkflow[int, int]("leg")
	f.ok(order.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	awaitOrder := func(run *keelson.Run, id string) error {
		child, err := order.StartChild(run, "order", id, false)
		return errors.Join(err, errorOf(child.Wait(run)))
	}
	worker := keelson.NewWorker(f.client)
	order.Handle(worker, func(run *keelson.Run, isRoot bool) (int, error) {
		if !isRoot {
			return 0, errorOf(setOff.Wait(run, time.Hour))
		}
		child, err := leg.StartChild(run, "leg", "leg", 0)
		return 0, errors.Join(err, awaitOrder(run, "direct"), errorOf(setOff.Wait(run, time.Hour)), errorOf(child.Wait(run)))
	})
	leg.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, errors.Join(errorOf(setOff.Wait(run, time.Hour)), awaitOrder(run, "first"), errorOf(setOff.Wait(run, time.Hour)), awaitOrder(run, "second"))
	})
	f.background(worker.Run)
	f.ok(errorOf(order.Start(f.ctx, f.client, "root", true)))
	// Each run is signaled once the other waits in the step with this name.
	for _, next := range []struct{ other, step, run string }{
		{"direct", "set off", "leg"}, {"leg", "order", "direct"}, {"first", "set off", "first"}, {"root", "set off", "leg"},
		{"leg", "order", "root"}, {"second", "set off", "second"},
	} {
		f.cluster.Await(next.other+" to wait in "+next.step, func() bool {
			info, _ := f.client.DescribeRun(f.ctx, next.other)
			return len(info.OpenSteps) > 0 && info.OpenSteps[0].Name == next.step
		})
		f.ok(errorOf(setOff.Send(f.ctx, f.client, next.run, "")))
	}
	f.ok(errorOf(order.Await(f.ctx, f.client, "root")))
}
