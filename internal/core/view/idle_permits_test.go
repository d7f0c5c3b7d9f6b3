package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAFlowOfNewKeysAndRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3})
	f.settle()
	for range 300 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work", FairnessKey: "at work"})
	}
	done := 0
	for i := range 900 {
		if away := fmt.Sprint("away ", i); i%10 == 0 {
			f.must(f.parts[0], &api.Push{Queue: "q", Route: away, FairnessKey: away})
		}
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

// A consumer that takes any job gains nothing from a recall, which would only change the order of its jobs.
func TestJobsKeepTheirOrderForABusyConsumerOfAllRoutes(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	f.settle()
	for i := range 10 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", Payload: []byte{byte(i)}})
	}
	for i := range 10 {
		f.settle()
		f.pass(1000)
		f.settle()
		jobs := f.must(f.owner(api.RouteSlot(api.DefaultNamespace, "r")), &api.Pop{Queue: "q"}).GetPop().GetJobs()
		if len(jobs) != 1 || jobs[0].Payload[0] != byte(i) {
			t.Fatalf("pop %d gave %v", i, jobs)
		}
		f.must(f.parts[0], &api.Ack{Lease: jobs[0].Lease})
	}
}

func TestOnePopOfARouteEarnsOnlyOneJobAWholeTurn(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3})
	f.settle()
	work := func() (done int) {
		for range 100 {
			f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work", FairnessKey: "at work"})
			f.settle()
			for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "at work", Limit: 3}).GetPop().GetJobs() {
				f.must(f.parts[0], &api.Ack{Lease: job.Lease})
				done++
			}
			f.pass(100)
		}
		return done
	}
	for range 30 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "away", FairnessKey: "away"})
	}
	for done := 0; done < 100; { // until all of those have been recalled
		done = work()
	}
	f.must(f.parts[0], &api.Pop{Queue: "q", Route: "away"})
	if done := work(); done < 100 {
		t.Fatalf("%d jobs of 100 are done", done)
	}
}

func TestTheRowsOfRetiredTablesAreDeletedInBothHalvesOfASplit(t *testing.T) {
	for _, half := range []uint32{1, 2} {
		p := emptyPartition(t)
		p.at.Format = 5
		p.apply(&viewpb.Entry{Config: p.config()})
		for i := range 1000 {
			name := fmt.Sprint(i)
			p.store.Put(state.Key{byte(queue.Retired)}.Name(name).Name("q").Name(name).In(api.RouteSlot(name, name)), make([]byte, 8))
			p.store.Put(state.Key{byte(queue.Retired + 1)}.Name(name).Name("q").Name(name).In(state.WholePartition), make([]byte, 16))
		}
		left := func() (n int) {
			schemas := view.Schemas()
			for key := range p.rows() {
				if name := schemas[state.Key(key).Table()].Name; name == "unpopped-routes" || name == "unpopped-keys" {
					n++
				}
			}
			return n
		}
		if p.settle(); left() != 2000 {
			t.Fatalf("%d rows are there before the raise", left())
		}
		p.at.Format = 9
		p.apply(new(viewpb.Entry))
		p.apply(&viewpb.Entry{Split: &viewpb.Split{Partition: 2, Slot: api.Slots / 2, SlotEnd: api.Slots}})
		config := p.config()
		config.Partition = half
		p.apply(&viewpb.Entry{Config: config})
		for range 5 {
			p.apply(&viewpb.Entry{SweepTo: state.SweepEnd})
		}
		if p.settle(); left() != 0 {
			t.Errorf("%d rows are left in partition %d", left(), half)
		}
	}
}

func TestAPauseOfTheConsumersGivesNoRoomToALowerPriority(t *testing.T) {
	for _, route := range []string{"", "r"} {
		f := newMendedFleet(t)
		f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 10})
		f.settle()
		for i := range uint32(30) {
			f.must(f.parts[0], &api.Push{Queue: "q", Route: "r", Priority: 2 - i/10})
		}
		for range 12 {
			f.settle()
			f.pass(1000)
		}
		var got []uint32
		for range 15 {
			f.settle()
			for _, job := range f.must(f.owner(api.RouteSlot(api.DefaultNamespace, "r")), &api.Pop{Queue: "q", Route: route}).GetPop().GetJobs() {
				got = append(got, job.Priority)
			}
		}
		if fmt.Sprint(got) != "[2 2 2 2 2 2 2 2 2 2]" {
			t.Errorf("pops of the route %q gave the priorities %v", route, got)
		}
	}
}

func TestAFastFlowThatNobodyPopsStarvesNoOtherRoute(t *testing.T) {
	for _, others := range []int{3, 10} {
		f := newMendedFleet(t)
		f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
		f.settle()
		done := 0
		for range 100 {
			f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work"})
			f.settle()
			for range others {
				f.must(f.parts[0], &api.Push{Queue: "q", Route: "away"})
			}
			for range 5 {
				f.settle()
				for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "at work"}).GetPop().GetJobs() {
					f.must(f.parts[0], &api.Ack{Lease: job.Lease})
					done++
				}
				f.pass(20)
			}
		}
		if done < 90 {
			t.Errorf("beside %d times as many, %d jobs of 100 are done", others, done)
		}
	}
}

func newMendedFleet(t *testing.T) *fleet {
	f := newFleet(t, 1)
	for _, h := range f.parts {
		h.at.Format = 13
	}
	return f
}
