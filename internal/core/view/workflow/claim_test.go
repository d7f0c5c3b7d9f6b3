package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAFormerHolderCanDoNothing(t *testing.T) {
	c := newCluster(t)
	frozen := c.worker(home, 3*second)
	h := frozen.begin("b1")
	h.step("0", sleep(minute))
	c.pass(3 * second)
	c.ok(frozen.renew())
	c.pass(3 * second)
	c.wantStatus(h.id(), running)

	fenced := func() {
		t.Helper()
		c.refused(h.try("0", call("late", "")), api.Code_CODE_LEASE_LOST)
		c.refused(h.await("0"), api.Code_CODE_LEASE_LOST)
		c.refused(c.tryEffect(h.finishing("")), api.Code_CODE_LEASE_LOST)
		c.refused(c.tryEffect(&api.Yield{Hold: h.Hold, Reason: &api.Yield_HandBack{HandBack: true}}), api.Code_CODE_LEASE_LOST)
		c.refused(frozen.renew(), api.Code_CODE_LEASE_LOST)
		c.refused(c.try(frozen.claimCommand(1)), api.Code_CODE_LEASE_LOST)
	}
	c.pass(1)
	fenced()
	want(t, "open step", c.worker(home, longLease).take().OpenSteps[0].Name, "sleep")
	fenced()
}

func TestAnOldEpochIsRefusedUnderTheSameLease(t *testing.T) {
	c, w, h := story(t)
	c.do(&api.Yield{Hold: h.Hold, Reason: &api.Yield_HandBack{HandBack: true}})
	w.take()
	c.refused(h.try("0", call("late", "")), api.Code_CODE_LEASE_LOST)
}

func TestNeitherAClockJumpNorAnElectionShortensALease(t *testing.T) {
	c := newCluster(t)
	h := c.worker(home, 3*second).begin("b1")
	c.at.Now += minute
	c.pass(0)
	c.wantStatus(h.id(), running)

	c.term++
	c.pass(minute)
	c.pass(3 * second)
	c.wantStatus(h.id(), running)
	c.pass(1)
	c.wantStatus(h.id(), ready)
}

func (c *cluster) startMany(prefix string, n int, input string) {
	for i := range n {
		c.do(&api.Start{RunId: in(home, fmt.Sprint(prefix, i)), Workflow: flow, Input: []byte(input)})
	}
}

func TestAnEndedLeaseFencesAtOnceAndReleasesInBatches(t *testing.T) {
	c := newCluster(t)
	w, next := c.worker(home, longLease), c.worker(home, longLease)
	const n = 5 * state.StepRows
	c.startMany("b", n, "")
	runs := w.claim(n)
	w.giveUp()
	for _, h := range runs {
		c.refused(h.await("0"), api.Code_CODE_LEASE_LOST)
	}
	claim := next.claimCommand(n)
	c.prepare(claim)
	want(t, "ready at once", c.partitions[home].machine.EstimateWork(claim), state.StepRows)
	for range n / state.StepRows {
		c.pass(1)
	}
	want(t, "ready in the end", len(next.claim(n)), n)
}

func TestNewWorkAndBacklogTakeTurns(t *testing.T) {
	for _, limit := range []uint32{1, 2, 30} {
		t.Run(fmt.Sprint("limit ", limit), func(t *testing.T) {
			c := newCluster(t)
			w := c.worker(home, longLease)
			const each = 300
			c.startMany("woken", each, "woken")
			for _, h := range w.claim(each) {
				h.step("0", yielding(sleep(second)))
			}
			c.pass(minute)
			c.startMany("fresh", each, "fresh")
			for range each {
				c.do(&api.Push{Queue: jobs, Payload: []byte("job")})
			}
			taken := map[string]int{}
			for range each / limit {
				for _, h := range w.claim(limit) {
					taken[string(h.Input)]++
				}
			}
			if min(taken["woken"], taken["fresh"], taken["job"]) < each/5 {
				t.Fatalf("unequal shares: %v", taken)
			}
			want(t, "the rest, in one claim", len(w.claim(3*each)), 2*each)
		})
	}
}

func TestFairnessKeysTakeTurns(t *testing.T) {
	c, w, _ := story(t)
	for i, key := range []string{"big", "big", "big", "small"} {
		c.do(&api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: flow, FairnessKey: key, Input: []byte(key)})
	}
	want(t, "second in line", string(w.claim(2)[1].Input), "small")
}

func TestAClaimIsBoundedByBytesButHasRoomForOne(t *testing.T) {
	c, w, h := story(t)
	large := strings.Repeat("x", api.MaxValueBytes)
	for i := range 3 {
		h.step(fmt.Sprint(i), call("c", large))
	}
	h.yield(0)
	c.startMany("large", 2, large)
	c.do(&api.Push{Queue: jobs, Payload: []byte(large)})
	for range 4 {
		w.take()
	}
	w.findsNothing()
}

func TestAClaimThatFindsNothingWritesNothing(t *testing.T) {
	digest := func(poll bool) uint64 {
		c := newCluster(t)
		entry := new(viewpb.Entry)
		if _, data := c.prepare(c.worker(home, longLease).claimCommand(1)); poll {
			entry.Polls = [][]byte{data}
		}
		c.apply(home, entry)
		return c.partitions[home].store.Digest()
	}
	want(t, "digest", digest(true), digest(false))
}

func TestARetriedClaimGetsTheRunsThatItStillHolds(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	c.startMany("b", 3, "order")
	claim := w.claimCommand(3)
	c.try(claim)
	c.control(in(home, "b0"), terminate)
	c.control(in(home, "b2"), pause)
	runs := c.try(claim).Results[0].GetClaim().Runs
	want(t, "runs", len(runs), 2)
	want(t, "run", runs[0].Hold.RunId+" "+string(runs[0].Input), in(home, "b1")+" order")
	want(t, "the paused run, which only this worker can yield", runs[1].Hold.RunId, in(home, "b2"))
}

func TestAJobStartsItsRunOnce(t *testing.T) {
	c, w, h := story(t)
	c.do(&api.Push{Queue: jobs, RunId: h.id()})
	w.findsNothing()
	want(t, "jobs left", c.ask(&api.DescribeQueue{Queue: jobs}).GetQueue().SizeVT(), 0)

	c.do(&api.Push{Queue: jobs, Route: routes[home]})
	want(t, "route of the run", api.Route(w.take().id()), routes[home])
}

func TestAJobWhoseRouteNoIDCanCarryStillStartsARun(t *testing.T) {
	c := newCluster(t)
	const n = 10
	for i := range n {
		c.do(&api.Push{Queue: jobs, Route: fmt.Sprint(i, "}")})
		c.do(&api.Push{Queue: jobs, Route: fmt.Sprint(i, strings.Repeat("x", api.MaxNameBytes-1))})
	}
	finished := 0
	for i := range 2 * partitionCount {
		for _, h := range c.worker(i%partitionCount, longLease).claim(2 * n) {
			h.finish("")
			finished++
		}
		c.settle()
	}
	want(t, "runs", finished, 2*n)
}

// A leader that wakes from a stall has no list of expired leases to act on: it has only the agenda.
func TestARenewedLeaseIsNotEndedAtItsOldTime(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, 3*second)
	h := w.begin("b")
	for range 3 {
		c.advance(2 * second)
		c.ok(w.renew())
	}
	c.advance(minute)
	c.ok(w.renew())
	c.pass(2 * second)
	h.step("0", call("c", ""))
	c.pass(2 * second)
	c.refused(h.try("1", call("c", "")), api.Code_CODE_LEASE_LOST)
}

func TestADeadWorkersLeaseDoesNotWaitBehindAWaveOfDeadlines(t *testing.T) {
	c := newCluster(t)
	h := c.worker(home, 2*second).begin("r")
	for range 100 {
		c.do(&api.Push{Queue: "wave", Route: routes[home], DelayMs: second})
	}
	c.advance(3 * second)
	want(t, "deadlines are left", c.apply(home, &viewpb.Entry{DeadlineRows: 8}).Behind, true)
	c.wantStatus(h.id(), api.RunStatus_RUN_STATUS_READY)
}
