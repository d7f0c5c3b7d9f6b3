package partition_test

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

const (
	testWindow, runsPerClaim, parkedClaims = 32, 4, 16
	forEver                                = 1 << 30
	// In slowRounds one entry is in flight while the next is made, and each has a window.
	underWay = 2 * testWindow
)

var deskWindow = partition.Window{
	Steps: testWindow, Delay: 5 * time.Millisecond, Memory: time.Second, Patience: time.Second, BulkPatience: 3 * time.Second,
}

// fleet is the workers of one workflow. They follow each answer at once with the next claim or step.
type fleet struct {
	d                         *desk
	namespace, workflow, zone string
	stepsPerRun               uint32
	// farKey, if set, is written by each step, in a partition that never answers.
	farKey string
	// opensCall has each step begin an outside call, which never ends.
	opensCall bool
	// lag is how many turns it takes to follow an answer with a step, and claimLimit is runsPerClaim unless it is set.
	lag        int
	claimLimit uint32
	// fewerClaims is how many of its parkedClaims it does not renew.
	fewerClaims int
	resultBytes int

	lease  uint64
	claims []uint64
	steps  []fleetStep
	// runs counts those that were claimed.
	runs int
}

type fleetStep struct {
	tag    uint64
	hold   *api.Hold
	number uint32
	// due counts the turns until one that has no tag yet is sent.
	due int
}

func newWindowDesk(t *testing.T) *desk {
	t.Parallel()
	halves := []*api.Partition{{Id: 1, SlotEnd: api.Slots / 2}, {Id: 2, Slot: api.Slots / 2, SlotEnd: api.Slots}}
	d := newDeskOf(t, 1, halves...)
	d.p.SetLayout(&api.Layout{Version: 1, Settings: api.DefaultSettings(), Nodes: []*api.Node{{Id: 1, Zone: "a"}}, Partitions: halves})
	d.p.SetWindow(deskWindow)
	d.glance = time.Microsecond // The quickest entry must take some time.
	d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}})
	return d
}

// nameIn finds the first name from a number on that is in one of the two partitions.
func nameIn(half uint32, namespace, prefix string, from int) (name string, next int) {
	for ; ; from++ {
		if name = prefix + strconv.Itoa(from); api.NameSlot(namespace, name)/(api.Slots/2) == half {
			return name, from + 1
		}
	}
}

// join gives a fleet a lease and a backlog. It claims nothing until its first turn.
func (d *desk) join(f fleet, backlog int) *fleet {
	f.d = d
	for id, next := "", 0; backlog > 0; backlog-- {
		id, next = nameIn(0, f.namespace, f.workflow, next)
		f.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: f.workflow}}}))
	}
	tag := f.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}))
	d.commit()
	f.lease = d.reply(tag).Results[0].GetRenew().Lease
	return &f
}

func (f *fleet) send(cmd *api.Command) (tag uint64) {
	cmd.Namespace, cmd.Zone = f.namespace, f.zone
	return f.d.send(cmd)
}

func (f *fleet) step(hold *api.Hold, number uint32) {
	if number == f.stepsPerRun {
		return
	}
	f.sendIn(f.lag, hold, number)
}

func (f *fleet) sendIn(turns int, hold *api.Hold, number uint32) {
	if turns > 0 {
		f.steps = append(f.steps, fleetStep{hold: hold, number: number, due: turns})
		return
	}
	cmd := &api.Command{Step: &api.Step{Hold: hold, Place: &api.Place{Number: number}, Name: "s", Kind: api.StepKind_STEP_KIND_VALUE}}
	switch {
	case f.farKey != "":
		cmd.Step.Kind, cmd.Effects = api.StepKind_STEP_KIND_COMMIT, []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: f.farKey, Delta: 1}}}}
	case f.opensCall:
		cmd.Step.Kind, cmd.Step.Retry = api.StepKind_STEP_KIND_CALL, &api.Retry{Postponed: true}
	case number == f.stepsPerRun-1: // The run leaves its worker.
		cmd.Step.Kind, cmd.Step.Wait, cmd.Step.Yield = api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: "s"}, true
	case f.resultBytes > 0:
		cmd.Step.Result = make([]byte, f.resultBytes)
	}
	f.steps = append(f.steps, fleetStep{tag: f.send(cmd), hold: hold, number: number})
}

func (f *fleet) turn() {
	steps := f.steps
	f.steps = nil
	for _, s := range steps {
		switch {
		case s.due > 0:
			f.sendIn(s.due-1, s.hold, s.number)
		case f.d.reply(s.tag) == nil:
			f.steps = append(f.steps, s)
		default:
			f.step(s.hold, s.number+1)
		}
	}
	f.claims = slices.DeleteFunc(f.claims, func(tag uint64) bool {
		reply := f.d.reply(tag)
		if reply != nil {
			for _, run := range reply.Results[0].GetClaim().Runs {
				f.runs++
				f.step(run.Hold, 0)
			}
		}
		return reply != nil
	})
	for len(f.claims) < parkedClaims-f.fewerClaims {
		cmd := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: f.lease, Limit: cmp.Or(f.claimLimit, runsPerClaim), Sources: []*api.Claim_Source{{Workflow: f.workflow}}}}})
		cmd.WaitMs = uint32(api.MaxWait.Milliseconds())
		f.claims = append(f.claims, f.send(cmd))
	}
}

// saturate has the leader's entries take long, and leaves it idle.
func (d *desk) saturate() {
	for range 16 {
		d.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}))
		d.slowEntry()
	}
	d.slowRounds(4)
}

// slowRounds tells the most steps that were unanswered at once.
func (d *desk) slowRounds(n int, fleets ...*fleet) (most int) {
	for range n {
		steps := 0
		for _, f := range fleets {
			f.turn()
			steps += len(f.steps)
		}
		most = max(most, steps)
		d.slowEntry()
	}
	return most
}

func TestASaturatedLeaderFinishesRunsBeforeItStartsOthers(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 4}, 300)
	d.saturate()
	if most := d.slowRounds(150, f); most < underWay || most > underWay+runsPerClaim {
		t.Errorf("%d steps were unanswered at once, with a window of %d", most, testWindow)
	}
	want(t, "runs claimed", f.runs, 300)
	want(t, "entries are counted as holding claims back", d.p.Work().ClaimsHeld > 0, true)
	want(t, "how long a claim has been held, with no work left", d.p.ClaimsHeldFor(), 0)
}

// Large steps fill an entry before they fill the window, so the rest wait in the queue.
func TestStepsThatWaitInTheQueueTakeRoomInTheWindow(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 4, resultBytes: 200_000}, 300)
	d.saturate()
	if most := d.slowRounds(20, f); most < underWay || most > underWay+runsPerClaim {
		t.Errorf("%d steps were unanswered at once, with a window of %d", most, testWindow)
	}
}

func TestALeaderThatKeepsUpHoldsNoClaimBack(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver}, 300)
	for range 6 {
		f.turn()
		d.commit()
	}
	want(t, "runs claimed", f.runs, 300)
	want(t, "entries that held claims back", d.p.Work().ClaimsHeld, 0)
}

func TestALeaderWithTimeToSpareHoldsNoClaimBackHoweverSlowItsEntries(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver}, 300)
	d.saturate()
	d.slowRounds(8, f)
	want(t, "runs are held back while the loop is occupied", f.runs <= 2*testWindow+runsPerClaim, true)
	d.p.SetTimeToSpare(true)
	d.slowRounds(12, f)
	want(t, "runs claimed", f.runs, 300)
	want(t, "how long a claim has been held", d.p.ClaimsHeldFor(), 0)
}

func TestRunsThatWaitForOthersTakeNoRoomInTheWindow(t *testing.T) {
	farKey, _ := nameIn(1, "test", "k", 0)
	for name, f := range map[string]fleet{"a dead partition": {stepsPerRun: 1, farKey: farKey}, "a slow outside call": {stepsPerRun: 1, opensCall: true}} {
		t.Run(name, func(t *testing.T) {
			d := newWindowDesk(t)
			f.namespace, f.workflow = "test", "w"
			stuck := d.join(f, 300)
			d.saturate()
			most := d.slowRounds(300/testWindow*4+8, stuck) // A window's worth takes two rounds to be claimed, and two for its steps.
			want(t, "runs claimed", stuck.runs, 300)
			want(t, "more than two windows of steps have waited for the other partition", most > 2*testWindow, f.farKey != "")
		})
	}
}

func TestANamespaceThatFillsTheWindowLeavesOthersTheirShare(t *testing.T) {
	for name, spare := range map[string]bool{"full cores": false, "cores to spare": true} {
		t.Run(name, func(t *testing.T) {
			d := newWindowDesk(t)
			d.p.SetCoresToSpare(spare)
			hog, other := d.join(fleet{namespace: "hog", workflow: "w", stepsPerRun: forEver}, 300), d.join(fleet{namespace: "other", workflow: "w", stepsPerRun: 1}, 300)
			d.saturate()
			d.slowRounds(8, hog)
			before := hog.runs
			d.slowRounds(20, hog, other)
			runs := 20 / 4 * underWay / 2 // half of the room in four rounds
			if !spare {                   // After its first steps have come, the room is one window.
				runs = underWay/2 + 16/4*testWindow/2
			}
			want(t, "runs of the other namespace", other.runs, runs)
			want(t, "further runs of the one that fills the window", hog.runs-before, 0)
		})
	}
}

func TestOnFullCoresAnotherNamespaceWaitsBehindOneWindowAndNotOneInEachEntry(t *testing.T) {
	for name, c := range map[string]struct {
		spare bool
		ahead int
	}{"full cores": {false, testWindow}, "cores to spare": {true, underWay}} {
		t.Run(name, func(t *testing.T) {
			d := newWindowDesk(t)
			d.p.SetCoresToSpare(c.spare)
			hog, small := d.join(fleet{namespace: "hog", workflow: "w", stepsPerRun: 8}, 2500), d.join(fleet{namespace: "small", workflow: "w", stepsPerRun: 2}, 1)
			d.saturate()
			d.slowRounds(20, hog, small)
			if most := d.slowRounds(30, hog); most < c.ahead || most > c.ahead+runsPerClaim {
				t.Errorf("%d steps were under way at once, with a window of %d", most, testWindow)
			}
			if d.slowRounds(400, hog); d.slowRounds(20, hog) < underWay {
				t.Error("the other namespace is not forgotten")
			}
		})
	}
}

func TestWorkflowsTakeTurnsAtTheRoomWhoeverIsNearer(t *testing.T) {
	d := newWindowDesk(t)
	near, far := d.join(fleet{namespace: "test", workflow: "near", zone: "a", stepsPerRun: 1}, 600), d.join(fleet{namespace: "test", workflow: "far", zone: "b", stepsPerRun: 1}, 20)
	d.saturate()
	d.slowRounds(25, near, far)
	want(t, "the near workers have a backlog still", near.runs < 600, true)
	want(t, "runs of the far workers", far.runs, 20)
}

func TestAWindowThatStaysFullLetsEachWorkflowStartSomeRuns(t *testing.T) {
	d := newWindowDesk(t)
	hog, other := d.join(fleet{namespace: "test", workflow: "hog", stepsPerRun: forEver}, 300), d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 1}, 100)
	d.saturate()
	d.slowRounds(8, hog)
	d.slowRounds(25, hog, other)
	want(t, "runs within the patience", other.runs, 0)
	want(t, "claims are shown as held", d.p.ClaimsHeldFor() > time.Second/2, true)
	d.slowRounds(55, hog, other)
	want(t, "runs after twice the patience", other.runs, 2*runsPerClaim)
}

func TestRunsTakeRoomWhileTheirWorkersAreOnTheirWayBack(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 3, lag: 6}, 300)
	d.saturate()
	if most := d.slowRounds(100, f); most < underWay || most > underWay+runsPerClaim {
		t.Errorf("%d runs were under way at once, with a window of %d", most, testWindow)
	}
	want(t, "further runs have followed them", f.runs > 2*underWay, true)
}

func TestRunsThatDoNotComeBackLoseTheirRoom(t *testing.T) {
	d := newWindowDesk(t)
	window := deskWindow
	window.Patience = time.Minute
	d.p.SetWindow(window)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 1, lag: forEver}, 300)
	d.saturate()
	d.busyRounds(12, f)
	want(t, "runs within half of the memory", f.runs, underWay)
	d.busyRounds(30, f)
	want(t, "runs after the memory", f.runs, 2*underWay)
}

// busyRounds is slowRounds with other commands, which keep the leader saturated.
func (d *desk) busyRounds(n int, f *fleet) {
	for range n {
		d.send(only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: f.nearKey()}}}))
		d.slowRounds(1, f)
	}
}

func (f *fleet) nearKey() string {
	key, _ := nameIn(0, f.namespace, "k", 0)
	return key
}

func TestAWindowThatNoLongerHoldsOpensByDegrees(t *testing.T) {
	d := newWindowDesk(t)
	window := deskWindow
	window.Doubling = 200 * time.Millisecond
	d.p.SetWindow(window)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver}, 600)
	d.saturate()
	d.slowRounds(8, f)
	d.p.SetTimeToSpare(true)
	if d.slowRounds(9, f); f.runs <= underWay+runsPerClaim || f.runs > 3*underWay {
		t.Errorf("%d runs are under way after about one doubling of a window of %d", f.runs, testWindow)
	}
	d.slowRounds(40, f)
	want(t, "runs claimed", f.runs, 600)
}

func TestABacklogPassesAFullWindowLessOftenThanAFewRuns(t *testing.T) {
	d := newWindowDesk(t)
	const bulk = 40
	hog, backlog := d.join(fleet{namespace: "test", workflow: "hog", stepsPerRun: forEver}, 300), d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 1, claimLimit: bulk}, 200)
	d.saturate()
	d.slowRounds(8, hog)
	d.slowRounds(80, hog, backlog)
	want(t, "runs after twice the patience for a few", backlog.runs, 0)
	d.slowRounds(40, hog, backlog)
	want(t, "runs after the patience for many", backlog.runs, bulk)
}

func TestFarWorkersGetATurnAtAWindowThatNearOnesWouldFill(t *testing.T) {
	d := newWindowDesk(t)
	near, far := d.join(fleet{namespace: "test", workflow: "w", zone: "a", stepsPerRun: 1}, 1500), d.join(fleet{namespace: "test", workflow: "w", zone: "b", stepsPerRun: 1}, 0)
	d.saturate()
	d.slowRounds(20, near, far)
	before := far.runs
	d.slowRounds(60, near, far)
	if got := far.runs - before; got == 0 || got > near.runs/4 {
		t.Errorf("the far workers got %d runs, and the near ones %d", got, near.runs)
	}
}

// A worker ends its extra claims without a word, so it can look late for seconds while its other claims wait.
func TestANearWorkerThatIsBehindGetsATurnAtAWindowThatFarOnesWouldFill(t *testing.T) {
	d := newWindowDesk(t)
	far, near := d.join(fleet{namespace: "test", workflow: "w", zone: "b", stepsPerRun: 1}, 1500), d.join(fleet{namespace: "test", workflow: "w", zone: "a", stepsPerRun: 1}, 0)
	d.saturate()
	d.slowRounds(4, far, near)
	near.fewerClaims = parkedClaims / 2
	d.slowRounds(16, far, near)
	before := near.runs
	d.slowRounds(60, far, near)
	if got := near.runs - before; got == 0 || got > far.runs/4 {
		t.Errorf("the near worker got %d runs, and the far one %d", got, far.runs)
	}
}

func TestSlowCommitsDoNotCutWhatEachEntryMayTake(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 1, claimLimit: testWindow}, 600)
	d.saturate()
	for range 8 { // No entry is committed meanwhile.
		f.turn()
		d.now += partition.EntryInterval
		d.advance()
	}
	d.slowEntry()
	d.slowEntry()
	d.slowEntry()
	f.turn()
	want(t, "runs of the four entries that were in flight", f.runs, 4*testWindow)
}

func TestClaimsWhoseWaitIsOverTakeNoBacklogPastTheWindow(t *testing.T) {
	d := newWindowDesk(t)
	const limit = 2 * testWindow
	w := deskWindow
	w.BulkPatience, w.Memory = time.Hour, time.Hour
	d.p.SetWindow(w)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver, claimLimit: limit}, 8*limit)
	d.saturate()
	d.slowRounds(8, f)
	before := f.runs
	d.now += api.MaxWait
	d.slowRounds(4, f)
	if taken := f.runs - before; taken == 0 || taken > parkedClaims {
		t.Errorf("%d claims have ended, and have taken %d runs", parkedClaims, taken)
	}
}
