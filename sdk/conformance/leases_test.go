package conformance

import (
	"slices"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// Otherwise the worker would count on a lease that the new half has let run out.
func TestALeaseIsRenewedInBothHalvesOfASplit(t *testing.T) {
	t.Parallel()
	eachSDK(t, leaseSplit{runIn: newHalf}.check)
}

// A new half can take seconds to start on a slow disk. Its first leader allows for that, but the old half has
// no reason to, and would end the lease and have all of its calls made again.
//
// The run must be in the old half. The silent one would rightly take it away, and a split lease ends with its last run.
func TestALeaseIsRenewedInOneHalfWhileTheOtherIsSilent(t *testing.T) {
	t.Parallel()
	eachSDK(t, leaseSplit{runIn: oldHalf, newHalfIsSilent: true}.check)
}

const (
	// Each half is known by its first slot.
	oldHalf, newHalf = 0, api.Slots / 2
	// A worker renews its lease every second, and the lease lasts three. A renewal takes a few round trips, so
	// if none of those takes as long as stallTime, the machine cannot be blamed for the loss of a lease.
	stallTime = 500 * time.Millisecond
)

// leaseSplit splits a partition while a worker's lease holds a run in a call that never ends.
type leaseSplit struct {
	runIn uint32
	// newHalfIsSilent keeps the lease's renewals from the new half.
	newHalfIsSilent bool
}

// check demands that the lease keeps its run, and goes on being renewed in the run's half. A stall of the worker, the node or
// the test rightly ends a lease, and proves nothing. So if one was measured and the lease was lost, it begins again.
func (s leaseSplit) check(t *testing.T, sdk string) {
	const tries = 5
	for range tries {
		var kept bool
		var slowest time.Duration
		if !t.Run("try", func(t *testing.T) { kept, slowest = s.try(t, sdk) }) || kept {
			return
		}
		if slowest < stallTime {
			t.Fatalf("the worker has lost its lease, though no write took longer than %v", slowest)
		}
		t.Logf("the worker has lost its lease, and a write took %v", slowest)
	}
	t.Fatalf("the worker has lost its lease in all of %d tries", tries)
}

func (s leaseSplit) try(t *testing.T, sdk string) (kept bool, slowestWrite time.Duration) {
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	lease := &firstLease{leaseSplit: s}
	p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
	p.withhold.Store(new(lease.see))
	working := client{startSubject(t, sdk), t, with(newPlace(c), "addr", p.addr)}
	nameIn := func(half uint32) (name string) {
		for name = "r"; api.NameSlot(working.options["namespace"].(string), name)/newHalf != half/newHalf; {
			name += "+"
		}
		return name
	}

	// Writes pass through the test, the worker's process and the halves that renew the lease, so they are held up by a stall of
	// any of those. They have their own client and connection, so that nothing which the worker does wrong can hold them up.
	prober := client{working.subject, t, with(working.options, "addr", c.Nodes[0].Addr)}
	write := func() {
		for _, half := range slices.Compact([]uint32{oldHalf, s.runIn}) {
			prober.begin(`put {"key": %q, "value": "v"}`, nameIn(half)).value()
		}
	}
	write()
	wroteAt := time.Now()
	probe := func() {
		write()
		now := time.Now()
		slowestWrite, wroteAt = max(slowestWrite, now.Sub(wroteAt)), now
	}

	worker := working.begin("work")
	working.begin(`execute {"run": %q, "steps": [{"op": "call", "name": "long", "hang": true}]}`, nameIn(s.runIn))
	calls := func() int {
		return len(slices.DeleteFunc(worker.told(), func(l line) bool { return l.Event != "called long" }))
	}
	eventually(t, "the call", func() bool { probe(); return calls() > 0 })
	var splitting sync.WaitGroup
	defer splitting.Wait()
	splitting.Go(func() {
		if _, err := c.Nodes[0].Admin.Split(t.Context(), &api.Split{Partition: 1, At: newHalf}); err != nil {
			t.Error(err)
		}
	})
	eventually(t, "renewals after the split", func() bool {
		probe()
		renewed, givenUp := lease.state()
		lost := givenUp || calls() > 1
		kept = renewed && !lost
		return kept || lost || t.Failed()
	})
	probe() // A stall may have come just after the last write.
	return kept, slowestWrite
}

// firstLease follows the first lease under which a worker claims runs.
type firstLease struct {
	leaseSplit

	mu             sync.Mutex
	id             uint64
	split, givenUp bool
	// renewals counts those in the run's half, from when the worker first turned to the new one.
	renewals int
}

// see is shown each command on its way to the node.
func (l *firstLease) see(cmd *api.Command) (withhold bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(cmd.Effects) != 1 {
		return false
	}
	if l.id == 0 {
		l.id = cmd.Effects[0].GetClaim().GetLease()
	}
	renew := cmd.Effects[0].GetRenew()
	if l.id == 0 || renew.GetLease() != l.id {
		return false
	}
	if renew.GiveUp {
		l.givenUp = true
		return false
	}
	if l.split = l.split || cmd.Slot == newHalf; l.split && cmd.Slot == l.runIn {
		l.renewals++
	}
	return l.newHalfIsSilent && cmd.Slot == newHalf
}

// state tells whether it has been renewed several times since the split, and whether the worker has ended it.
func (l *firstLease) state() (renewed, givenUp bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.renewals >= 5, l.givenUp
}
