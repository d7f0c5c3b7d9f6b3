package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The stages of a remote step at which something else can happen to its run.
const (
	beforeItIsSent = iota
	onItsWayThere
	onItsWayBack
	afterItIsRecorded
	stages
)

// race runs a remote step in one branch, while another waits, and disturbs the run at one stage.
// Whatever happens, the step's effect and its sent effect apply exactly when its event is recorded.
func race(t *testing.T, disturb func(*cluster, *worker, *held), check func(c *cluster, h *held, stage int)) {
	for stage := range stages {
		t.Run(fmt.Sprint("stage ", stage), func(t *testing.T) {
			c, w, h := story(t)
			key, sent := in(site, "n"), in(third, "n")
			h.step("0.0/0", signalOr("s", minute))
			for now := range stages {
				if now == stage {
					disturb(c, w, h)
				}
				if now > beforeItIsSent && now < afterItIsRecorded && stage > beforeItIsSent {
					wantStillOpen(c, h.id())
				}
				switch now {
				case beforeItIsSent:
					h.try("0.1/0", sending(commit("remote", add(key)), add(sent)))
				case onItsWayThere:
					c.carry(home, site)
				case onItsWayBack:
					c.carry(site, home)
				}
			}
			c.settle()
			applied := ""
			for _, e := range c.events(h.id()) {
				if e.Name == "remote" && e.Failure == nil {
					applied += "1"
				}
			}
			want(t, "effect", c.value(key), applied)
			want(t, "sent effect", c.value(sent), applied)
			check(c, h, stage)
		})
	}
}

func wantStillOpen(c *cluster, id string) {
	c.t.Helper()
	if status := c.describe(id).Status; status != running && status != waiting {
		c.t.Fatalf("the run is %v while a step is out", status)
	}
	c.worker(home, longLease).findsNothing()
	c.refused(c.tryEffect(&api.Fork{RunId: id, NewRunId: in(home, "fork")}), api.Code_CODE_WRONG_STATUS)
}

func controlling(action api.Control_Action) func(*cluster, *worker, *held) {
	return func(c *cluster, _ *worker, h *held) { c.control(h.id(), action) }
}

// fencedHistory is for disturbances that take the run from its worker.
var fencedHistory = [stages]string{"nothing", "0.1/0:remote", "0.1/0:remote", "0.1/0:remote"}

// raceHistory is for those that end the other branch's wait.
func raceHistory(wait string, stage int) string {
	if stage == afterItIsRecorded {
		return "0.1/0:remote " + wait
	}
	return wait + " 0.1/0:remote"
}

func TestCancelRacesARemoteStep(t *testing.T) {
	race(t, controlling(cancel), func(c *cluster, h *held, stage int) {
		history := raceHistory("0.0/0:s!canceled", stage)
		if stage == beforeItIsSent {
			history += "!canceled"
		}
		c.wantHistory(h.id(), history)
		want(c.t, "cancel requested", h.await("0.1/0").GetStep().CancelRequested, true)
	})
}

func TestPauseRacesARemoteStep(t *testing.T) {
	race(t, controlling(pause), func(c *cluster, h *held, stage int) {
		c.wantStatus(h.id(), paused)
		c.refused(h.await("0.1/0"), api.Code_CODE_LEASE_LOST)
		c.control(h.id(), resume)
		c.worker(home, longLease).findsNothing()
		c.ok(h.handBack())
		want(c.t, "history", show(c.worker(home, longLease).take().History...), fencedHistory[stage])
	})
}

func TestTerminateRacesARemoteStep(t *testing.T) {
	race(t, controlling(terminate), func(c *cluster, h *held, stage int) {
		c.wantStatus(h.id(), terminated)
		c.wantHistory(h.id(), fencedHistory[stage])
		c.pass(retention + 1)
		c.wantNoRows()
	})
}

func TestFinishRacesARemoteStep(t *testing.T) {
	race(t, func(_ *cluster, _ *worker, h *held) { h.finish("") }, func(c *cluster, h *held, stage int) {
		c.wantStatus(h.id(), completed)
		c.wantHistory(h.id(), fencedHistory[stage])
	})
}

func TestLeaseExpiryRacesARemoteStep(t *testing.T) {
	race(t, func(c *cluster, _ *worker, _ *held) { c.pass(longLease + 1) }, func(c *cluster, h *held, stage int) {
		history := raceHistory("0.0/0:s!timeout", stage)
		if stage == beforeItIsSent {
			history = "0.0/0:s!timeout"
		}
		c.refused(h.await("0.1/0"), api.Code_CODE_LEASE_LOST)
		want(c.t, "history", show(c.worker(home, longLease).take().History...), history)
	})
}

func TestATimerRacesARemoteStep(t *testing.T) {
	race(t, func(c *cluster, _ *worker, _ *held) { c.pass(2 * minute) }, func(c *cluster, h *held, stage int) {
		c.wantHistory(h.id(), raceHistory("0.0/0:s!timeout", stage))
	})
}

func TestASignalRacesARemoteStep(t *testing.T) {
	race(t, func(c *cluster, _ *worker, h *held) { c.signal(h.id(), "s", "x") }, func(c *cluster, h *held, stage int) {
		c.wantHistory(h.id(), raceHistory("0.0/0:s=x", stage))
	})
}

func TestContinueAsNewWaitsForARemoteStep(t *testing.T) {
	c, w, h := story(t)
	h.step("0", sending(commit("remote", add(in(site, "n"))), add(in(third, "n"))))
	h.continueAsNew("next")
	wantStillOpen(c, h.id())
	want(t, "generation", c.describe(h.id()).Generation, 0)
	c.settle()
	want(t, "history", show(w.take().History...), "nothing")
	want(t, "effects", c.value(in(site, "n"))+c.value(in(third, "n")), "11")
}

func TestRetentionWaitsForARemoteStep(t *testing.T) {
	c, _, h := story(t)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.control(h.id(), terminate)
	c.pass(2 * retention)
	c.settle()
	c.wantHistory(h.id(), "0:remote")
}

func TestARemoteStepIsSentOnceAndCannotBeJoinedOver(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	h.step("0.0/0", commit("remote", add(key)))
	h.step("0.0/0", commit("again", add(key)))
	want(t, "the join is too early", h.step("0", join()).TooEarly, true)
	_, topic := c.query(&api.AwaitStep{Hold: h.Hold, Place: place("0.0/0")})
	c.settle()
	want(t, "woken", c.wasWoken(topic), true)
	c.wantHistory(h.id(), "0.0/0:remote")
	want(t, "key", c.value(key), "1")
}

func TestAStepThatOvertakesTheLastOnesOutcomeIsTooEarly(t *testing.T) {
	c, _, h := story(t)
	key := in(home, "n")
	h.step("0", commit("remote", add(in(site, "n"))))
	c.carry(home, site)
	for _, at := range []string{"1", "1.0/0"} {
		want(t, "too early at "+at, h.step(at, commit("next", add(key))).TooEarly, true)
	}
	c.carry(site, home)
	c.refused(h.try("2", commit("skipping", add(key))), api.Code_CODE_INVALID)
	h.step("1", commit("next", add(key)))
	c.wantHistory(h.id(), "0:remote 1:next")
	want(t, "key", c.value(key), "1")
}

func TestAStepThatIsTooEarlyCanWaitWithoutBeingLogged(t *testing.T) {
	for out, early := range map[string]string{"0": "1", "0.0/0": "0"} {
		c := newCluster(t)
		h := c.worker(home, longLease).begin("b1")
		h.step(out, commit("remote", add(in(site, "n"))))
		question := &api.AwaitStep{Hold: h.Hold, Place: place(early), Early: true}
		reply, topic := c.query(question)
		want(t, "too early", c.ok(reply).GetStep().TooEarly, true)
		c.settle()
		want(t, "woken", c.wasWoken(topic), true)
		reply, topic = c.query(question)
		want(t, "still waits", c.ok(reply).GetStep().TooEarly || topic != 0, false)
	}
}

func TestASiteTellsWhetherAnAttemptWouldBeTooEarly(t *testing.T) {
	c, _, h := story(t)
	slot := api.RouteSlot(namespace, routes[site])
	isTooEarly := func(hold *api.Hold) bool {
		q := wrap(&api.Query{Namespace: namespace, Slot: slot, SlotEnd: slot + 1}, &api.AwaitStep{Hold: hold, Place: place("0"), AtSite: true})
		q.Address()
		want(t, "refusal of the question", q.Check(), nil)
		reply, _ := c.partitions[site].machine.Query(q)
		return c.ok(reply).GetStep().TooEarly
	}
	h.step("0", openAt(site))
	c.apply(site, new(viewpb.Entry))
	want(t, "before the visit", isTooEarly(h.Hold), true)
	c.settle()
	want(t, "during the visit", isTooEarly(h.Hold), false)
	want(t, "for another holder", isTooEarly(&api.Hold{RunId: h.id(), Epoch: h.Hold.Epoch + 1}), true)
}

func TestARefusedRemoteStepSendsNothingAndFreesItsPlace(t *testing.T) {
	c, w, h := story(t)
	key, sent, absent := in(site, "k"), in(third, "n"), uint64(0)
	c.do(&api.Put{Key: key, Value: []byte("taken")})
	attempt := func() *api.Command {
		return sending(commit("create", add(in(site, "n")), &api.Put{Key: key, IfVersion: &absent}), add(sent))
	}
	h.step("0", attempt())
	c.settle()
	want(t, "key that it lost on", h.await("0").GetStep().Refusal.Current.Key, key)
	want(t, "effects", c.value(in(site, "n"))+c.value(sent), "")

	h.step("0", attempt())
	want(t, "the old refusal is gone", h.await("0").GetStep().Refusal, nil)
	w.giveUp()
	c.settle()
	h = c.worker(home, longLease).take()
	want(t, "open steps of the next holder", len(h.OpenSteps), 0)
	c.do(&api.Delete{Key: key})
	h.step("0", attempt())
	c.settle()
	c.wantHistory(h.id(), "0:create")
	want(t, "effects", c.value(in(site, "n"))+c.value(sent), "11")
}

func TestARefusedStepLeavesNoBranchBehind(t *testing.T) {
	c, w, h := story(t)
	stale := uint64(99)
	h.step("0.0/0", commit("swap", &api.Put{Key: in(site, "k"), IfVersion: &stale}))
	c.settle()
	h.yield(0)
	w.take().step("0", call("what newer code does here", ""))
}

func TestSentEffectsKeepTheirOrder(t *testing.T) {
	for _, p := range []int{home, site, third} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			c, _, h := story(t)
			key := in(p, "k")
			put := func(value string) *api.Put { return &api.Put{Key: key, Value: []byte(value)} }
			h.step("0", sending(commit("remote", add(in(site, "n"))), put("1"), put("2")))
			c.carry(home, site)
			c.carry(site, home)
			h.step("1", sending(commit("local"), put("3"), add(key)))
			c.settle()
			want(t, "key", c.value(key), "4")
		})
	}
}

func TestASentEffectThatFailsIsKeptAndHoldsUpNoOther(t *testing.T) {
	c, _, h := story(t)
	word := in(site, "word")
	c.do(&api.Put{Key: word, Value: []byte("not a number")})
	h.step("0", sending(commit("send"), add(word), add(in(site, "n"))))
	c.settle()
	want(t, "the next effect", c.value(in(site, "n")), "1")
	config := c.partitions[site].config
	reply, _ := c.partitions[site].machine.Query(wrap(&api.Query{Namespace: namespace, Slot: config.Slot, SlotEnd: config.SlotEnd}, &api.ListDead{Queue: api.UndeliveredQueue}))
	undelivered := reply.GetListDead().GetJobs()
	want(t, "the error names the key", strings.Contains(undelivered[0].LastError, word), true)
	want(t, "payload", string(undelivered[0].Payload), string(api.Encode(effects(add(word))[0])))
	want(t, "outbox", c.rows(state.Outbox, state.Outbox+1), 0)
}

func TestAMessageThatMeetsABugHoldsUpNoOther(t *testing.T) {
	bugs, onBug := 0, view.OnBug
	view.OnBug = func(any, []byte) { bugs++ }
	defer func() { view.OnBug = onBug }()

	c := newCluster(t)
	key := in(site, "n")
	c.worker(home, longLease).begin("b1").step("0", sending(commit("send"), add(key), add(key)))
	batch := c.unsent(home, site)
	batch.Messages[0].Body = []byte{0xFF}
	c.receive(batch)
	want(t, "bugs", bugs, 1)
	want(t, "key", c.value(key), "1")
}

func TestASentSignalIsKeptForARunThatHasNotStarted(t *testing.T) {
	c, _, h := story(t)
	h.step("0", sending(commit("send"), &api.Signal{RunId: in(site, "b2"), Name: "s", Payload: []byte("x")}))
	c.settle()
	want(t, "outcome", show(c.worker(site, longLease).begin("b2").step("0", signalOr("s", minute)).Event), "0:s=x")
}
