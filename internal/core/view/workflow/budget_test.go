package workflow_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
)

const mib = 1 << 20

// measure runs a story, and fails if one of its entries did more than so much work.
func (c *cluster) measure(most int, tell func()) {
	c.t.Helper()
	c.mostWork, c.longest = 0, 0
	tell()
	c.t.Logf("the costliest entry did %.1f MiB of work, and the longest took %v", float64(c.mostWork)/mib, c.longest)
	if c.mostWork > most {
		c.t.Fatalf("an entry did %d bytes of work, want at most %d", c.mostWork, most)
	}
}

// together puts commands for the home partition into one entry. As a leader does, it logs again those that are left out.
func (c *cluster) together(cmds ...*api.Command) (replies []*api.Reply) {
	c.t.Helper()
	var rest [][]byte
	for _, cmd := range cmds {
		_, data := c.prepare(cmd)
		rest = append(rest, data)
	}
	for len(rest) > 0 {
		done := c.apply(home, &viewpb.Entry{Commands: rest}).Commands
		for _, reply := range done {
			replies = append(replies, c.decode(reply))
		}
		rest = rest[len(done):]
	}
	return replies
}

func times[T any](n int, one func(i int) T) (all []T) {
	for i := range n {
		all = append(all, one(i))
	}
	return all
}

func alone(kind proto.Message) *api.Command { return &api.Command{Effects: effects(kind)} }

func TestRefusedRemoteStepsKeepNoValuesInTheirRun(t *testing.T) {
	c, _, h := story(t)
	key, absent := in(site, "k"), uint64(0)
	c.do(&api.Put{Key: key, Value: []byte(largest)})
	for i := range 200 {
		h.step(fmt.Sprintf("0.%d/0", i), commit("swap", &api.Put{Key: key, IfVersion: &absent}))
	}
	c.measure(state.PhaseWork+2*mib, c.settle)
	c.measure(mib, func() { c.control(h.id(), resume) }) // It loads and saves the run's row.
	want(t, "refusal", h.await("0.199/0").GetStep().Refusal.GetCode(), api.Code_CODE_CONFLICT)
}

// tree starts a run with so many children, each with as many, down to a depth. All wait for their children.
func (w *worker) tree(width, depth int) (ids []string) {
	level := []*held{w.begin("root")}
	ids = []string{level[0].id()}
	for range depth {
		for _, h := range level {
			for i := range width {
				id := in(w.partition, fmt.Sprint("kid", len(ids)))
				ids = append(ids, id)
				h.step(fmt.Sprintf("0.%d/0", i), child(id))
				h.step(fmt.Sprintf("0.%d/1", i), awaitChild(id))
			}
		}
		level = nil
		for runs := w.claim(api.MaxPage); len(runs) > 0; runs = w.claim(api.MaxPage) {
			level = append(level, runs...)
		}
	}
	return ids
}

func TestACancelGoesDownATreeOverManyEntries(t *testing.T) {
	for name, shape := range map[string]struct{ width, depth int }{"deep": {1, 20_000}, "wide": {128, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			ids := c.worker(home, longLease).tree(shape.width, shape.depth)
			// To recurse through the deep tree would take several times this much stack.
			defer debug.SetMaxStack(debug.SetMaxStack(mib))
			c.measure(3*state.YieldWork, func() { c.control(ids[0], cancel) })
			want(t, "the last run is canceled at once", c.describe(ids[len(ids)-1]).CancelRequested, false)
			c.measure(state.PhaseWork+3*state.YieldWork, c.settle)
			for _, id := range ids {
				want(t, id+" is canceled", c.describe(id).CancelRequested, true)
			}
			want(t, "backlogs left", c.rows(state.Backlogs, state.Backlogs+1), 0)
		})
	}
}

// grow fills a run's history with results of the largest size.
func (h *held) grow() {
	for i := range fitting {
		h.step(fmt.Sprint(i), &api.Command{Step: &api.Step{Name: "v", Kind: api.StepKind_STEP_KIND_VALUE, Result: []byte(largest)}})
	}
}

func TestManyForksOfALargeRunTakeManyEntries(t *testing.T) {
	c, _, h := story(t)
	h.grow()
	h.finish("")
	forks := times(12, func(i int) *api.Command {
		return alone(&api.Fork{RunId: h.id(), NewRunId: in(home, fmt.Sprint("fork", i)), FromStep: fitting})
	})
	c.measure(2*state.PhaseWork, func() {
		for _, reply := range c.together(forks...) {
			c.ok(reply)
		}
	})
	want(t, "steps of the last fork", c.describe(in(home, "fork11")).Steps, fitting)
}

func TestALargeResultReachesItsWaitersOverManyEntries(t *testing.T) {
	c, w, h := story(t)
	waiters := times(api.MaxFollowers, func(i int) *held {
		waiter := w.begin(fmt.Sprint("waiter", i))
		for branch := range 2 {
			waiter.step(fmt.Sprintf("0.%d/0", branch), awaitChild(h.id()))
		}
		return waiter
	})
	c.measure(2*state.PhaseWork, func() {
		h.finish(largest)
		// The waiters still get this result, though the run is replaced before most have heard of it.
		c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE})
		c.pass(1)
		c.settle()
	})
	want(t, "rows left for the waiters", c.rows(workflow.Endings, workflow.Endings+1), 0)
	for _, waiter := range waiters {
		want(t, "result", string(c.events(waiter.id())[1].Result) == largest, true)
	}
}

func TestTheResultsOfChildrenAreForgottenOverManyEntries(t *testing.T) {
	c, w, h := story(t)
	const children, large = 5 * state.StepRows, 48
	kid := func(i int) string { return in(home, fmt.Sprintf("kid%03d", i)) }
	for i := range children {
		h.step(fmt.Sprint(i), child(kid(i)))
		if i < children-large {
			w.take().finish("")
		} else {
			w.take().finish(largest)
		}
	}
	c.settle()
	c.measure(state.PhaseWork+2*state.YieldWork, func() { h.continueAsNew("") })
	want(t, "rows are left for later", c.rows(workflow.Children, workflow.Children+1) > 0, true)

	// The new generation follows a run for which an old row is left. That row must be neither used, nor mistaken for the new one.
	h = w.take()
	c.measure(state.PhaseWork+3*state.YieldWork, func() {
		h.step("0", awaitChild(kid(children-1)))
		c.settle()
		c.pass(1)
	})
	want(t, "rows left", c.rows(workflow.Children, workflow.Children+1), 1)
	want(t, "result", len(c.events(h.id())[0].Result), len(largest))
}

func TestSentEffectsThatAreLeftForLaterKeepTheirOrder(t *testing.T) {
	c, _, h := story(t)
	const keys = 40
	key := func(i int) string { return in(home, fmt.Sprint("k", i)) }
	sent := times(keys, func(i int) proto.Message {
		c.do(&api.Put{Key: key(i), Value: []byte(largest)})
		return &api.Delete{Key: key(i)}
	})
	last := key(keys - 1)
	c.measure(state.YieldWork+2*mib, func() { h.step("0", sending(commit("delete"), sent...)) })
	h.step("1", sending(commit("put"), &api.Put{Key: last, Value: []byte("newer")}))
	c.measure(state.PhaseWork+2*mib, c.settle)
	want(t, "values", c.value(key(keys-2))+c.value(last), "newer")

	h.step("2", sending(commit("put"), &api.Put{Key: last, Value: []byte("at once")}))
	want(t, "value once the backlog is gone", c.value(last), "at once")
}

func TestAStepThatReadsTooMuchIsRefusedAtAnySite(t *testing.T) {
	for _, p := range []int{home, site} {
		c := newCluster(t)
		h := c.worker(home, longLease).begin("run")
		deletes := times(api.MaxWorkBytes/mib+1, func(i int) proto.Message {
			c.do(&api.Put{Key: in(p, fmt.Sprint(i)), Value: []byte(largest)})
			return &api.Delete{Key: in(p, fmt.Sprint(i))}
		})
		refusal := h.try("0", commit("delete", deletes...)).Error
		if c.settle(); refusal == nil {
			refusal = h.await("0").GetStep().Refusal
		}
		want(t, "refusal", refusal.GetCode(), api.Code_CODE_TOO_LARGE)
		want(t, "bytes of the first value", len(c.value(in(p, "0"))), len(largest))
	}
}

// bloat gives a run the largest row that open steps can, which takes nothing of its history.
func (h *held) bloat() {
	for i := range api.MaxBranches {
		cmd := retry(strings.Repeat("n", api.MaxNameBytes), longLease)
		cmd.Step.Retry.Error = strings.Repeat("e", api.MaxTextBytes)
		h.step(fmt.Sprintf("0.%d/0", i), cmd)
	}
}

func TestLargeRunsAreReleasedAndPassedOverInBatches(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	const runs = 24
	for i := range runs {
		w.begin(fmt.Sprint(i)).bloat()
	}
	c.measure(state.PhaseWork+3*state.YieldWork, func() {
		w.giveUp()
		for range runs {
			c.pass(1)
		}
	})
	want(t, "ready runs", len(c.ok(c.ask(&api.ListRuns{Status: running})).GetListRuns().Runs), 0)

	// Each of these jobs leads a claim to load a large run, only to find that it exists.
	for i := range runs {
		c.control(in(home, fmt.Sprint(i)), pause)
	}
	for i := range 4 * runs {
		c.do(&api.Push{Queue: jobs, RunId: in(home, fmt.Sprint(i%runs))})
	}
	w = c.worker(home, longLease)
	c.measure(2*state.PhaseWork, func() {
		want(t, "runs claimed", len(w.claim(api.MaxPage)), 0)
		c.settle()
	})
}

func TestARepeatedClaimOfRunsThatHaveGrownIsBounded(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	for i := range 3 {
		c.do(&api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: flow})
	}
	claim := w.claimCommand(10)
	runs := c.ok(c.try(claim)).Results[0].GetClaim().Runs
	(&held{c, runs[0]}).grow()
	_, data := c.prepare(claim)
	answered := c.apply(home, &viewpb.Entry{Commands: slices.Repeat([][]byte{data}, 100)}).Commands
	want(t, "the histories in one entry's replies are few", len(answered) <= 3, true)

	(&held{c, runs[1]}).grow()
	(&held{c, runs[2]}).grow()
	c.refused(c.try(claim), api.Code_CODE_LEASE_LOST)
}

func TestACronFieldWithoutValuesIsRefusedWithoutASearch(t *testing.T) {
	c := newCluster(t)
	for _, cron := range []string{", * * * *", "* , * * *", "* * , * *", "* * * , *", "* * * * ,"} {
		refusal := c.tryEffect(&api.Schedule{Name: "s", Cron: cron, Workflow: flow}).Error
		want(t, cron+" has a field without a value", strings.Contains(refusal.GetMessage(), "has no value"), true)
	}
}

func TestDescribingARunReadsOnlySoManyLargeLeases(t *testing.T) {
	c, w, h := story(t)
	workflows := times(api.MaxOperations, func(i int) string { return fmt.Sprintf("%0*d", api.MaxNameBytes, i) })
	for range 100 {
		c.ok(c.try(w.command(&api.Renew{LeaseMs: minute, Workflows: workflows})))
	}
	machine := c.partitions[home].machine
	before := machine.Work()
	c.describe(h.id())
	want(t, "the query's work is bounded", machine.Work()-before < state.YieldWork+mib, true)
}

func TestARecoveryVoidsAnyNumberOfLeasesAtOnce(t *testing.T) {
	c, w, h := story(t)
	workflows := times(api.MaxOperations, func(i int) string { return fmt.Sprintf("%0*d", api.MaxNameBytes, i) })
	for range 100 {
		c.ok(c.try(w.command(&api.Renew{LeaseMs: minute, Workflows: workflows})))
	}
	recoverHome := c.survivor(home)
	c.measure(state.YieldWork, recoverHome)
	c.refused(h.try("0", call("call", "")), api.Code_CODE_LEASE_LOST)
	c.refused(w.renew(), api.Code_CODE_LEASE_LOST)
	c.pass(longLease + 1)
	want(t, "leases left", c.rows(workflow.Leases, workflow.Leases+1), 0)
	c.worker(home, longLease).take()
}

func TestAClaimReadsItsLargeLeaseOnlyAFewTimes(t *testing.T) {
	c, w, h := story(t)
	c.do(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Blocked{Blocked: new(api.Failure)}})
	workflows := times(api.MaxOperations, func(i int) string { return fmt.Sprintf("%0*d", api.MaxNameBytes, i) })
	lease := c.ok(c.try(w.command(&api.Renew{LeaseMs: minute, Workflows: workflows}))).Results[0].GetRenew().Lease
	claim := &api.Claim{Lease: lease, Sources: slices.Repeat([]*api.Claim_Source{{Workflow: flow}}, api.MaxOperations)}
	machine := c.partitions[home].machine
	before := machine.Work()
	machine.HasUnseenBlocked(&api.Command{Namespace: namespace, Effects: effects(claim)})
	want(t, "the leader's look is cheap", machine.Work()-before < mib, true)
}
