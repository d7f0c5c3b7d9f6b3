package view_test

import (
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestNoLimitIsPassedAndAllWorkEndsHoweverLateMessagesAre(t *testing.T) {
	scopes := []*api.LimitScope{
		{Queue: "q"}, {Queue: "q", EachKey: true}, {Queue: "q", Key: "a"}, {Queue: "starts"}, {Queue: "starts", Key: "a"},
		{Workflow: "w"}, {Workflow: "w", EachKey: true}, {Workflow: "w", Key: "a"},
	}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed)
			var tasks []*task
			for range 2500 {
				switch n, h := f.rand.IntN(500), oneOf(f, f.parts...); {
				case n == 0 && len(f.parts) < 5:
					f.split(h)
				case n < 6:
					f.setSome(oneOf(f, scopes...))
				case n < 9:
					f.loseWorker(h)
				case n < 11:
					f.must(h, &api.Redrive{Queue: "q"})
				case n < 45:
					kind := oneOf(f, [2]string{"q", ""}, [2]string{"", "w"}, [2]string{"starts", "w"})
					tasks = append(tasks, f.add(kind[0], kind[1], oneOf(f, "", "a", "a", "b")))
				case n < 70:
					f.pass(oneOf[int64](f, 1, 10, 200))
				case n < 120:
					f.take(h, oneOf[uint32](f, 1, 3))
				case n < 250:
					if waiting := slices.DeleteFunc(slices.Clone(tasks), func(w *task) bool { return f.pending[w.name] == nil }); len(waiting) > 0 {
						f.meddle(oneOf(f, waiting...))
					}
				default:
					f.carry(h, oneOf(f, f.parts...), oneOf(f, 1, 100))
				}
			}
			f.finish(tasks)
		})
	}
}

func TestKeysTakeTurnsAtALimitWhicheverPartitionsHaveTheirWork(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	for range 100 {
		f.add("q", "", "burst")
	}
	f.settle()
	late := f.add("q", "", "trickle")
	for turns := 0; f.pending[late.name] != nil; turns++ {
		f.settle()
		if turns == 4 {
			t.Fatalf("%d jobs of the burst went first", turns)
		}
		for _, w := range slices.Concat(f.take(f.parts[0], 10), f.take(f.parts[1], 10)) {
			f.end(w)
		}
	}
}

func TestLiftingALimitOnEachKeyFreesMoreKeysAndJobsThanOneEntryHandles(t *testing.T) {
	f, scope := newFleet(t, 1), &api.LimitScope{Queue: "q", EachKey: true}
	const keys, each, deep = 5 * state.StepRows, 2, 5 * state.StepRows
	f.set(&api.Limit{Scope: scope, Concurrency: 1})
	f.settle()
	for i := range keys*each + deep {
		f.add("q", "", fmt.Sprint(min(i/each, keys-1)))
	}
	ready := func() uint64 {
		f.settle()
		return f.parts[0].count().Ready + f.parts[1].count().Ready
	}
	if n := ready(); n != keys {
		t.Fatalf("%d jobs of %d keys are ready", n, keys)
	}
	f.set(&api.Limit{Scope: scope})
	if ready() != keys*each+deep {
		t.Fatalf("without the limit, %d jobs are ready", ready())
	}
}

func TestARateIsReachedAndAGateThatWaitsForAPlaceNeedsNoEntries(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Rate: 100, Burst: 5, Concurrency: 150})
	f.settle()
	for range 200 {
		f.add("q", "", "")
	}
	f.settle()
	f.pass(60_000) // Permits that nobody uses do not pile up.
	leased := func(ms int) uint64 {
		for range ms {
			f.pass(1)
			f.settle()
			for _, h := range f.parts {
				f.must(h, &api.Pop{Queue: "q", Limit: 100})
			}
		}
		return f.parts[0].count().Leased + f.parts[1].count().Leased
	}
	if first, second := leased(1), leased(1005); first != 5 || second != 105 {
		t.Fatalf("%d jobs were leased at once, and %d a second later", first, second)
	}
	if n := leased(1000); n != 150 {
		t.Fatalf("%d jobs are leased", n)
	}
	f.settle()
	for _, h := range f.parts {
		for key := range h.store.Scan([]byte{byte(state.Deadlines)}, []byte{byte(state.Deadlines + 1)}) {
			if state.Key(key[9:]).Table() == limit.Gates {
				t.Fatalf("the gate is on the agenda")
			}
		}
	}
}

func TestHeldWorkGoesOnAfterARecoveryHasLostMessages(t *testing.T) {
	for _, limit := range []*api.Limit{{Concurrency: 1}, {Rate: 1000, Burst: 1}} {
		f := newFleet(t, 1)
		limit.Scope = &api.LimitScope{Queue: "q"}
		f.set(limit)
		f.settle()
		tasks := []*task{f.add("q", "", "")}
		f.settle()
		for range 3 * state.StepRows {
			tasks = append(tasks, f.add("q", "", ""))
		}
		for _, h := range f.parts {
			for _, w := range f.take(h, 1) {
				f.end(w)
			}
			lost := &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 2, Partition: h.machine.Config().Partition, Settings: api.DefaultSettings(), Recovered: 2}}
			h.machine.Unsent(0, func(m *viewpb.RelayMessage) bool {
				lost.Delivered = append(lost.Delivered, m.Number)
				return true
			})
			h.apply(lost)
		}
		clear(f.handed) // The gate counts afresh.
		f.finish(tasks)
	}
}

func TestARunThatIsPausedBeforeItBeginsKeepsNobodyOut(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Workflow: "w"}, Concurrency: 1})
	f.settle()
	paused := f.add("", "w", "")
	f.settle()
	next := f.add("", "w", "")
	f.must(f.parts[0], &api.Control{RunId: paused.name, Action: api.Control_ACTION_PAUSE})
	f.settle()
	if got := slices.Concat(f.take(f.parts[0], 2), f.take(f.parts[1], 2)); !slices.Equal(got, []*task{next}) {
		t.Fatalf("the workers got %v", got)
	}
}

// Its permits would be no good, and would go back and forth for as long as the change is on its way.
func TestAGateGrantsNothingUntilItHasTheLimitThatItIsAskedUnder(t *testing.T) {
	f := newFleet(t, 1)
	f.split(f.parts[0])
	first, last, queue := f.parts[0], f.parts[1], "q"
	for !last.owns(queue) {
		queue += "q"
	}
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: queue}, Concurrency: 1})
	for range 20 {
		f.add(queue, "", "")
	}
	f.carry(first, last, api.MaxPage)
	if usages := f.usages(); len(usages) != 1 || usages[0].Active != 0 {
		t.Fatalf("the gates are %v", usages)
	}
	f.settle()
	if f.usages()[0].Active != 1 {
		t.Fatalf("with the limit, the gates are %v", f.usages())
	}
}

func TestALimitThatARecoveryHasLostCanBeSetAgain(t *testing.T) {
	f := newFleet(t, 1)
	f.split(f.parts[0])
	f.settle()
	first, last, queue := f.parts[0], f.parts[1], "q"
	for !last.owns(queue) {
		queue += "q"
	}
	route := "r"
	for !first.owns(route) {
		route += "r"
	}
	survivor, limit := newHalf(t, first.slots, first), &api.Limit{Scope: &api.LimitScope{Queue: queue}, Concurrency: 1}
	f.set(limit)
	f.settle()
	survivor.machine.Leap(1000, 0, 0)
	f.parts[0] = survivor

	f.pass(1)
	f.set(limit)
	f.must(survivor, &api.Push{Queue: queue, Route: route})
	f.carry(survivor, last, api.MaxPage) // The ask is there before the change, which is none to the gate's partition.
	f.settle()
	if jobs := f.must(survivor, &api.Pop{Queue: queue}).GetPop().Jobs; len(jobs) != 1 {
		t.Fatalf("a pop gave %v, and the gates are %v", jobs, f.usages())
	}
}

func TestAJobWithARunIDAndNoRouteGivesIdlePermitsBack(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	for _, push := range []*api.Push{{Queue: "q", RunId: "r"}, {Queue: "q", Route: "here"}} {
		f.must(f.parts[0], push)
		f.settle()
	}
	f.pass(5001)
	f.settle()
	if jobs := f.must(f.parts[0], &api.Pop{Queue: "q", Route: "here"}).GetPop().GetJobs(); len(jobs) != 1 {
		t.Errorf("the route's consumer got %v", jobs)
	}
}

func TestIdlePermitsGoToJobsThatSomebodyPops(t *testing.T) {
	for name, l := range map[string]*api.Limit{
		"a concurrency":    {Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3},
		"a rate":           {Scope: &api.LimitScope{Queue: "q"}, Rate: 100, Burst: 3},
		"one for each key": {Scope: &api.LimitScope{Queue: "q", EachKey: true}, Concurrency: 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			f.set(l)
			f.settle()
			push := func(route string, n int) {
				for range n {
					f.must(f.parts[0], &api.Push{Queue: "q", Route: route, FairnessKey: "k"})
					f.settle()
				}
			}
			// A pop that meets jobs without permits only has them ask, so it takes two.
			pop := func(route string) (jobs []*api.Job) {
				for range 2 {
					jobs = append(jobs, f.must(f.parts[0], &api.Pop{Queue: "q", Route: route, Limit: 10}).GetPop().GetJobs()...)
					f.settle()
				}
				return jobs
			}
			wait := func(turns int) {
				for range turns {
					f.pass(5001)
					f.settle()
				}
			}
			push("away", 3)
			wait(1)
			push("away", 4)
			push("at work", 1)
			wait(1)
			jobs := pop("at work")
			if len(jobs) != 1 {
				t.Fatalf("the consumer that is at work has got %v", jobs)
			}
			f.must(f.parts[0], &api.Ack{Lease: jobs[0].Lease})
			wait(2)
			f.pass(60_000)
			if f.carry(f.parts[0], f.parts[1], 1) || f.carry(f.parts[1], f.parts[0], 1) {
				t.Fatal("a queue that nobody pops still causes messages")
			}
			for left := 7; left > 0; left -= len(jobs) {
				if jobs = pop("away"); len(jobs) == 0 || len(jobs) > 3 {
					t.Fatalf("with %d jobs left, the consumer that was away has got %d", left, len(jobs))
				}
				for _, job := range jobs {
					f.must(f.parts[0], &api.Ack{Lease: job.Lease})
				}
				f.settle()
				f.pass(100)
				f.settle()
			}
			if usages := f.usages(); len(usages) > 0 {
				t.Fatalf("in the end, the limit has %v", usages)
			}
		})
	}
}

// The second job has the permit when the consumer comes. The first comes right after it.
func TestJobsWhosePermitsWereRecalledGoAheadOfTheBacklog(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	for i := range 5 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", Payload: []byte{byte(i)}})
		f.settle()
	}
	f.pass(5001)
	var order []byte
	for range 5 {
		f.settle()
		for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "r"}).GetPop().GetJobs() {
			order = append(order, job.Payload...)
			f.settle()
			f.must(f.parts[0], &api.Ack{Lease: job.Lease})
		}
	}
	if !slices.Equal(order, []byte{1, 0, 2, 3, 4}) {
		t.Fatalf("the jobs came in the order %v", order)
	}
}

func TestALongBacklogThatNobodyPopsHoldsOthersUpForUnderAMinute(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3})
	f.settle()
	for range 600 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "away"})
	}
	f.settle()
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work"})
	for range 60 {
		f.settle()
		if len(f.must(f.parts[0], &api.Pop{Queue: "q", Route: "at work"}).GetPop().GetJobs()) > 0 {
			return
		}
		f.pass(1000)
	}
	t.Fatalf("after a minute the limit has %v", f.usages())
}

// pausedQueue has a backlog of one key under a limit, which nobody has popped for some turns of 5 s.
func pausedQueue(t *testing.T, concurrency uint32, backlog, turns int) *fleet {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: concurrency})
	f.settle()
	for range backlog {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", FairnessKey: "backlog"})
	}
	for range turns {
		f.settle()
		f.pass(5001)
	}
	f.settle()
	return f
}

func TestJobsWhosePermitsWereRecalledOvertakeNoOtherKeyOrPriority(t *testing.T) {
	f := pausedQueue(t, 1, 20, 5)
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", FairnessKey: "other", Payload: []byte("other")})
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", FairnessKey: "backlog", Priority: 9, Payload: []byte("urgent")})
	var order []string
	for range 4 {
		f.settle()
		for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "r"}).GetPop().GetJobs() {
			order = append(order, string(job.Payload))
			f.settle()
			f.must(f.parts[0], &api.Ack{Lease: job.Lease})
		}
	}
	if len(order) != 4 || order[1] != "urgent" || !slices.Contains(order, "other") {
		t.Fatalf("the jobs came in the order %q", order)
	}
}

func TestAPopDoesNotHaveToPassAllJobsWhosePermitsWereRecalled(t *testing.T) {
	const backlog = 4 * state.StepRows
	f := pausedQueue(t, state.StepRows, backlog, 3)
	jobs := f.must(f.parts[0], &api.Pop{Queue: "q", Route: "r"}).GetPop().GetJobs()
	info := f.ask(f.owner(api.RouteSlot(api.DefaultNamespace, "r")), &api.DescribeQueue{Queue: "q"}).GetQueue()
	if len(jobs) != 1 || info.Held > state.StepRows || info.Held+info.Ready != backlog-1 {
		t.Fatalf("the pop got %d jobs, and left %v", len(jobs), info)
	}
}

// vouch has a partition go on from a copy of itself, in a new era.
func (f *fleet) vouch(h, old *half) {
	h.store, h.machine, old.store = old.store, old.machine, h.store
	h.term += 1 << format.EraBits
	f.pass(1000)
	h.apply(new(viewpb.Entry))
	f.settle()
}

func TestALimitLosesNoRoomAndNoWorkAtAVouch(t *testing.T) {
	for _, lost := range []string{"nothing", "a return", "an ask", "a grant", "the sending of a return"} {
		t.Run(lost, func(t *testing.T) {
			f := newFleet(t, 1)
			f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
			f.settle()
			gate, jobs, route := f.parts[0], f.parts[1], "r"
			if !gate.owns("q") {
				gate, jobs = jobs, gate
			}
			for !jobs.owns(route) {
				route += "r"
			}
			push := func() { f.must(jobs, &api.Push{Queue: "q", Route: route}) }
			pop := func() []*api.Job {
				f.settle()
				return f.must(jobs, &api.Pop{Queue: "q", LeaseMs: 3_600_000}).GetPop().GetJobs()
			}
			copyOf := func(h *half) *half { return newHalf(t, h.slots, h) }
			push()
			ack := &api.Ack{Lease: pop()[0].Lease}
			switch lost {
			case "nothing":
				push()
				f.settle()
				f.vouch(gate, copyOf(gate))
				f.vouch(jobs, copyOf(jobs))
				if len(pop()) > 0 {
					t.Fatal("two jobs are out under a limit of one")
				}
				f.must(jobs, ack)
			case "a return":
				old := copyOf(gate)
				f.must(jobs, ack)
				f.settle()
				f.vouch(gate, old)
				push()
			case "an ask":
				old := copyOf(gate)
				push()
				f.settle()
				f.vouch(gate, old)
				f.must(jobs, ack)
			case "the sending of a return":
				old := copyOf(jobs)
				f.must(jobs, ack)
				f.settle()
				f.vouch(jobs, old)
				for range 3 {
					push()
				}
				second := pop()[0].Lease // It comes on top of the first, which is leased again.
				f.must(jobs, ack)
				if len(pop()) > 0 {
					t.Fatal("the first job's permit has made room twice")
				}
				f.must(jobs, &api.Ack{Lease: second})
			case "a grant":
				push()
				f.must(jobs, ack)
				old := copyOf(jobs)
				f.settle()
				f.vouch(jobs, old)
			}
			if len(pop()) != 1 {
				t.Fatalf("the next job is not handed out: %v", f.usages())
			}
		})
	}
}

// A vouch can also take back the entry by which a partition began to count afresh.
func TestALimitLosesNoRoomAfterAVouchHasLostItsCountingAfresh(t *testing.T) {
	for gateAt := range 2 {
		for forgetful := range 2 {
			t.Run(fmt.Sprint(gateAt, forgetful), func(t *testing.T) {
				f := newFleet(t, 1)
				gate, jobs, queue, route := f.parts[gateAt], f.parts[1-gateAt], "q", "r"
				for !gate.owns(queue) {
					queue += "q"
				}
				for !jobs.owns(route) {
					route += "r"
				}
				f.set(&api.Limit{Scope: &api.LimitScope{Queue: queue}, Concurrency: 1})
				next := func() *api.Ack {
					t.Helper()
					f.must(jobs, &api.Push{Queue: queue, Route: route})
					f.settle()
					got := f.must(jobs, &api.Pop{Queue: queue, LeaseMs: 3_600_000}).GetPop().GetJobs()
					if len(got) != 1 {
						t.Fatalf("the next job is not handed out: %v", f.usages())
					}
					return &api.Ack{Lease: got[0].Lease}
				}
				loseReturn := func() (jobsBefore, gateBefore *half) {
					ack := next()
					old := newHalf(t, gate.slots, gate)
					gateBefore = newHalf(t, gate.slots, gate)
					f.must(jobs, ack)
					f.settle()
					jobsBefore = newHalf(t, jobs.slots, jobs)
					f.vouch(gate, old)
					return jobsBefore, gateBefore
				}
				f.settle()
				if jobsBefore, gateBefore := loseReturn(); f.parts[forgetful] == jobs {
					f.vouch(jobs, jobsBefore)
				} else {
					f.vouch(gate, gateBefore)
				}
				loseReturn()
				next()
			})
		}
	}
}

func TestAPopAfterMuchOtherWorkHasARecalledJobAskAgain(t *testing.T) {
	f := pausedQueue(t, 1, 1, 1)
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "other"})
	f.settle()
	lease := f.must(f.parts[0], &api.Pop{Queue: "q", Route: "other"}).GetPop().GetJobs()[0].Lease
	f.must(f.parts[0], &api.Ack{Lease: lease})
	h := f.owner(api.RouteSlot(api.DefaultNamespace, "r"))
	popLate := func() []*api.Job {
		f.settle()
		f.serial++
		h.number = uint64(f.serial)
		cmd := h.command(effect(&api.Put{Key: "{r}/0"}))
		for i := range 5 {
			key := fmt.Sprint("{r}/", i+1)
			f.must(h, &api.Put{Key: key, Value: make([]byte, 1_000_000)})
			cmd.Effects = append(cmd.Effects, effect(&api.Delete{Key: key}))
		}
		cmd.Effects = append(cmd.Effects, effect(&api.Pop{Queue: "q", Route: "r"}))
		results := h.send(cmd).Results
		return results[len(results)-1].GetPop().GetJobs()
	}
	if len(popLate())+len(popLate()) != 1 {
		t.Fatal("two transactions have not got the job, though its limit is free")
	}
}

// workBeside demands that a consumer gets through its jobs beside as many that nobody pops.
func workBeside(t *testing.T, away func(i int) (route, key string)) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3})
	f.settle()
	for i := range 300 {
		route, key := away(i)
		f.must(f.parts[0], &api.Push{Queue: "q", Route: route, FairnessKey: key})
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work", FairnessKey: "at work"})
	}
	done := 0
	for range 900 {
		f.settle()
		for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "at work", Limit: 3}).GetPop().GetJobs() {
			f.must(f.parts[0], &api.Ack{Lease: job.Lease})
			done++
		}
		f.pass(100)
	}
	if done < 300 {
		t.Fatalf("%d jobs of 300 are done after 90 s", done)
	}
}

func TestABacklogThatNobodyPopsDoesNotSlowAnotherKeyForLong(t *testing.T) {
	workBeside(t, func(int) (string, string) { return "away", "away" })
}

func TestABacklogOnManyRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong(t *testing.T) {
	for _, key := range []string{"away", ""} {
		workBeside(t, func(i int) (string, string) { return fmt.Sprint("away ", i), key })
	}
}

func TestOneJobThatNobodyPopsCostsItsKeysOtherRoutesNoTurn(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	push := func(route string) {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: route, FairnessKey: "k"})
		f.settle()
	}
	work := func() {
		t.Helper()
		f.settle()
		jobs := f.must(f.parts[0], &api.Pop{Queue: "q", Route: "r"}).GetPop().GetJobs()
		if len(jobs) != 1 {
			t.Fatalf("the job has no permit: %v", f.usages())
		}
		f.must(f.parts[0], &api.Ack{Lease: jobs[0].Lease})
	}
	away := "away"
	for !f.owner(api.RouteSlot(api.DefaultNamespace, "r")).owns(away) {
		away += "y"
	}
	push(away)
	push("r")
	f.pass(5001)
	work()
	f.pass(100_000)
	push("r")
	push("r")
	f.pass(4000)
	work()
}

func TestAKeysPatienceLeavesNoRowInEitherHalfOfASplit(t *testing.T) {
	f := pausedQueue(t, 1, 2, 1)
	f.split(f.owner(api.RouteSlot(api.DefaultNamespace, "r")))
	for range 3 {
		f.settle()
		for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "r"}).GetPop().GetJobs() {
			f.must(f.parts[0], &api.Ack{Lease: job.Lease})
		}
	}
	f.settle()
	for _, h := range f.parts {
		for key := range h.store.Scan([]byte{byte(state.QueueTables)}, []byte{byte(state.WorkflowTables)}) {
			t.Errorf("the row %q is left", key)
		}
	}
}

// A route's patience begins anew at a pop, so a consumer that comes back finds its next jobs with their permits.
func TestARouteThatIsPoppedAgainKeepsItsPermitsForAWholeTurn(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	pop := func(route string) []*api.Job {
		f.settle()
		return f.must(f.parts[0], &api.Pop{Queue: "q", Route: route}).GetPop().GetJobs()
	}
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "back"})
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "other"})
	f.settle()
	f.pass(5001)
	f.must(f.parts[0], &api.Ack{Lease: pop("other")[0].Lease})
	f.pass(100_000)
	pop("back") // This has the recalled job ask again.
	f.must(f.parts[0], &api.Push{Queue: "q", Route: "other"})
	f.settle()
	f.pass(4000)
	if len(pop("back")) != 1 {
		t.Fatalf("the job has lost its permit within its turn: %v", f.usages())
	}
}
