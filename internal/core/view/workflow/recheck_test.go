package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/storage/store"
)

func (c *cluster) copyOf(p int) *store.Store {
	c.apply(p, new(viewpb.Entry))
	s := newStore(c.t)
	for key, value := range c.partitions[p].store.Scan([]byte{1}, []byte{0xFF}) {
		s.Put(key, value)
	}
	return s
}

// survivor copies a partition as it is. The result puts the copy in its place, as a recovery would.
func (c *cluster) survivor(p int) (recoverFrom func()) {
	s := c.copyOf(p)
	return func() {
		c.recoverFrom(p, s)
		c.hearOfRecovery()
	}
}

// recoverFrom puts a copy in a partition's place. No partition has heard of that yet.
func (c *cluster) recoverFrom(p int, s *store.Store) {
	c.term++
	part := c.partitions[p]
	part.store, part.machine = s, view.New(s)
	// Little time passes in these stories, so the counter is raised past the lost numbers as for a restore.
	part.machine.Leap(1<<40, int64(part.machine.Counter()+1<<40)/1000, 0)
}

func (c *cluster) hearOfRecovery() {
	for p := range c.partitions {
		c.tellOfRecovery(p)
	}
	for range 10 {
		c.pass(1)
	}
}

func (c *cluster) tellOfRecovery(p int) {
	c.apply(p, new(viewpb.Entry))
	part := c.partitions[p]
	version := part.machine.Config().LayoutVersion + 1
	c.apply(p, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: version, Recovered: version, Partition: part.config.Partition, Settings: part.config.Settings}})
}

func (c *cluster) wantPausedOver(id, words string) {
	c.t.Helper()
	if info := c.describe(id); info.Status != api.RunStatus_RUN_STATUS_PAUSED || !strings.Contains(info.String(), words) {
		c.t.Fatalf("want a pause over %q: %v", words, info)
	}
}

func TestAStepThatItsSiteHasLostIsTriedAgain(t *testing.T) {
	for _, holder := range []string{"stays", "goes"} {
		t.Run("its worker "+holder, func(t *testing.T) {
			c, w, h := story(t)
			key, recoverSite := in(site, "n"), c.survivor(site)
			h.step("0", commit("remote", add(key)))
			c.carry(home, site)
			if holder == "goes" {
				w.giveUp()
			}
			recoverSite()
			c.settle()
			if holder == "goes" {
				h = c.worker(home, longLease).take()
			} else {
				want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
			}
			h.step("0", commit("remote", add(key)))
			c.settle()
			c.wantHistory(h.id(), "0:remote")
			want(t, "effect", c.value(key), "1")
		})
	}
}

func TestARecheckLeavesStepsThatAreOnTheirWayAlone(t *testing.T) {
	race(t, func(c *cluster, _ *worker, _ *held) { c.hearOfRecovery() },
		func(c *cluster, h *held, _ int) { c.wantHistory(h.id(), "0.1/0:remote") })
}

func TestAProbeDoesNotCondemnALaterAttempt(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	c.do(&api.Put{Key: key, Value: []byte("text")})
	h.step("0", commit("remote", add(key)))
	c.carry(home, site)
	refusal := c.unsent(site, home)
	c.hearOfRecovery()
	c.carry(home, site)
	c.receive(refusal)
	c.do(&api.Delete{Key: key})
	h.step("0", commit("remote", add(key)))
	c.carry(site, home)
	c.settle()
	c.wantHistory(h.id(), "0:remote")
}

func TestARunIsPausedIfItsHomeMayHaveLostAnOutcome(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	h.step("0", commit("remote", add(key)))
	recoverHome := c.survivor(home)
	c.settle()
	recoverHome()
	c.settle()
	c.wantPausedOver(h.id(), "may have had its effects")
	want(t, "effect", c.value(key), "1")
	c.control(h.id(), api.Control_ACTION_RESUME)
	c.pass(longLease + 1)
	c.worker(home, longLease).take().finish("")
}

func TestARunIsPausedByTheOutcomeOfAStepThatItHasLost(t *testing.T) {
	c, _, h := story(t)
	recoverHome := c.survivor(home)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.carry(home, site)
	recoverHome()
	c.settle()
	c.wantPausedOver(h.id(), "has had its effects")
}

// visitAgain ends a run's visit without a success, and has a new holder begin another at the same place.
func visitAgain(c *cluster, w *worker, h *held) *held {
	c.pass(2 * second)
	c.settle()
	c.ok(h.handBack())
	h = w.take()
	h.step("0", openAt(site))
	c.settle()
	return h
}

// In the next two tests the site's visit is not of the holder that home knows, so home ignores its outcome.
func TestAStepIsClosedThoughItsSiteHasTheVisitOfALaterHolder(t *testing.T) {
	for _, ending := range []string{"runs out", "is attempted"} {
		t.Run("the visit "+ending, func(t *testing.T) {
			c, w, h, key := visiting(t)
			recoverHome := c.survivor(home)
			h = visitAgain(c, w, h)
			recoverHome()
			c.settle()
			if ending == "is attempted" {
				h.try("0", atSite(swap(key, "2", "3")))
			}
			c.pass(2 * second)
			c.settle()
			c.pass(longLease + 1)
			c.wantPausedOver(h.id(), "had its effects")
			c.control(h.id(), resume)
			c.worker(home, longLease).take().finish("")
			c.wantStatus(h.id(), completed)
		})
	}
}

func TestAStepIsTriedAgainThoughItsSiteHasTheVisitOfAnEarlierHolder(t *testing.T) {
	c, w, h, key := visiting(t)
	recoverSite, before := c.survivor(site), c.at
	h = visitAgain(c, w, h)
	c.at = before // Each partition has its own clock, and by the heir's the first visit has time left.
	recoverSite()
	c.settle()
	c.pass(2 * second)
	c.settle()
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	h.step("0", swap(key, "2", "3"))
	c.settle()
	c.wantHistory(h.id(), "0:swap")
}

func TestAVisitWhoseEndWasLostDoesNotCloseTheNextAttempt(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	h.step("0", openAt(site))
	c.settle()
	recoverSite := c.survivor(site)
	c.pass(2 * second)
	c.settle()
	recoverSite()
	h.step("0", commit("swap", add(key)))
	c.carry(site, home) // The visit has run out a second time.
	h.step("0", commit("swap", add(key)))
	c.settle()
	want(t, "effect", c.value(key), "1")
	c.wantHistory(h.id(), "0:swap")
	c.wantStatus(h.id(), running)
}

// Here the next attempt is already on its way at the recovery. The site skips it, since it might have answered it before.
func TestAVisitWhoseEndWasLostLetsAnAttemptInFlightApplyAtMostOnce(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	h.step("0", openAt(site))
	c.settle()
	recoverSite := c.survivor(site)
	c.pass(2 * second)
	c.settle()
	h.step("0", commit("swap", add(key)))
	recoverSite()
	c.carry(site, home) // The visit has run out a second time.
	h.step("0", commit("swap", add(key)))
	c.settle()
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	want(t, "effect of a refused step", c.value(key), "")
	h.step("0", commit("swap", add(key)))
	c.settle()
	want(t, "effect", c.value(key), "1")
	c.wantHistory(h.id(), "0:swap")
	c.wantStatus(h.id(), running)
}

// That the site still has the visit proves that the step has had no effects there.
func TestARunIsNotPausedOverAVisitWhenHomeAndSiteAreBothRecovered(t *testing.T) {
	for _, ending := range []string{"before the recheck", "by the probe"} {
		t.Run("the visit ends "+ending, func(t *testing.T) {
			c, _, h, _ := visiting(t)
			c.recoverFrom(home, c.copyOf(home))
			c.recoverFrom(site, c.copyOf(site))
			if ending == "before the recheck" {
				c.pass(2 * second)
				c.carry(site, home)
			}
			c.hearOfRecovery()
			c.settle()
			c.pass(longLease + 1)
			c.wantStatus(h.id(), ready)
		})
	}
}

func TestAVisitTakesThePlaceOfOneWhoseEndWasLost(t *testing.T) {
	c, w, h := story(t)
	h.step("0", openAt(site))
	c.settle()
	s := c.copyOf(site)
	c.pass(2 * second)
	c.settle()
	c.ok(h.handBack())
	h = w.take()
	h.step("0", openAt(site))
	c.recoverFrom(site, s)
	c.carry(home, site) // in the heir's first entry, and so before the first visit runs out
	h.step("0", atSite(commit("swap", add(in(site, "n")))))
	c.hearOfRecovery()
	c.settle()
	c.wantHistory(h.id(), "0:swap")
}

func TestARecoveredPartitionsNewMessagesAreNoDuplicatesAndItsOldHoldsAreVoid(t *testing.T) {
	c, w, h := story(t)
	key, recoverHome := in(site, "n"), c.survivor(home)
	h.step("0", sending(commit("lost"), add(key), add(key), add(key), add(key), add(key), add(key)))
	c.settle()
	recoverHome()
	c.refused(w.renew(), api.Code_CODE_LEASE_LOST)
	c.worker(home, longLease).findsNothing() // while the old holder may believe in its lease
	c.pass(longLease + 1)
	again := c.worker(home, longLease).take()
	if again.Hold.Epoch <= h.Hold.Epoch+6 {
		t.Errorf("epoch %d may have been given out before", again.Hold.Epoch)
	}
	again.step("0", sending(commit("new"), add(key)))
	c.settle()
	want(t, "sum", c.value(key), "7")
}

func TestAMessageFromAnEntryThatTheLostMajorityReplacedIsNoDuplicate(t *testing.T) {
	c, _, h := story(t)
	s := c.copyOf(home)
	h.step("0", sending(commit("deposed"), add(in(site, "deposed"))))
	recoverHome := c.survivor(home)
	c.partitions[home].store, c.partitions[home].machine = s, view.New(s)
	c.term++
	h.step("0", sending(commit("elected"), add(in(site, "elected"))))
	c.settle()
	recoverHome()
	c.settle()
	want(t, "what the heir's history says was sent", c.value(in(site, "deposed")), "1")
}

func TestAParentHearsOfAChildWhoseEndOrStartWasLost(t *testing.T) {
	c, _, parent := story(t)
	ended, unborn := in(site, "ended"), in(third, "unborn")
	recoverThird := c.survivor(third)
	parent.step("0", child(ended))
	parent.step("1", child(unborn))
	c.settle()
	recoverHome := c.survivor(home)
	c.worker(site, longLease).take().finish("done")
	c.settle()
	recoverHome()
	recoverThird()
	c.settle()
	c.pass(longLease + 1)
	parent = c.worker(home, longLease).take()
	parent.step("2", awaitChild(ended))
	parent.step("3", awaitChild(unborn))
	c.wantHistory(parent.id(), "0:child 1:child 2:await=done 3:await!refused")
}

func TestAParentThatStartsItsChildAgainFindsIt(t *testing.T) {
	for _, fate := range []string{"has ended", "ends later", "is canceled"} {
		t.Run("the child "+fate, func(t *testing.T) {
			c, _, parent := story(t)
			id, recoverHome := in(site, "child"), c.survivor(home)
			parent.step("0", child(id))
			c.settle()
			finishChild := func() {
				c.worker(site, longLease).take().finish("done")
				c.settle()
			}
			if fate == "has ended" {
				finishChild()
			}
			recoverHome()
			c.pass(longLease + 1)
			parent = c.worker(home, longLease).take()
			parent.step("0", child(id))
			parent.step("1", awaitChild(id))
			c.settle()
			want(t, "dead letters", len(c.undelivered()), 0)
			switch fate {
			case "is canceled":
				c.control(parent.id(), cancel)
				c.settle()
				want(t, "the child is canceled", c.worker(site, longLease).take().CancelRequested, true)
				return
			case "ends later":
				finishChild()
			}
			c.wantHistory(parent.id(), "0:child 1:await=done")
		})
	}
}

func TestARecheckReachesEveryRunAndLeavesNothing(t *testing.T) {
	c, w, _ := story(t)
	recoverSite := c.survivor(site)
	var runs []*held
	for i := range 2*state.StepRows + 1 {
		runs = append(runs, w.begin(fmt.Sprint("run-", i)))
		runs[i].step("0", commit("remote", add(in(site, "n"))))
	}
	c.carry(home, site)
	recoverSite()
	c.settle()
	for _, h := range runs {
		want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	}
	want(t, "rechecks left", c.rows(workflow.Rechecks, workflow.Rechecks+1), 0)
}

func TestAWatchThatSawLostChangesIsToldToReadAgain(t *testing.T) {
	c := newCluster(t)
	key := in(home, "k")
	kept := c.do(&api.Put{Key: key}).GetPut().Version
	recoverHome := c.survivor(home)
	lost := c.do(&api.Put{Key: key}).GetPut().Version
	recoverHome()
	if version := c.do(&api.Put{Key: key}).GetPut().Version; version <= lost {
		t.Errorf("version %d comes after %d", version, lost)
	}
	c.refused(c.ask(&api.Changes{Key: key, After: &lost}), api.Code_CODE_TRUNCATED)
	want(t, "changes", len(c.ok(c.ask(&api.Changes{Key: key, After: &kept})).GetChanges().Changes), 1)
}

// The new half of a split that is made from an heir's fork has been through two recoveries at once.
func TestAWatchIsToldOfALossThatAnotherRecoveryHasFollowed(t *testing.T) {
	c := newCluster(t)
	key := in(home, "k")
	c.do(&api.Put{Key: key})
	recoverHome := c.survivor(home)
	lost := c.do(&api.Put{Key: key}).GetPut().Version
	recoverHome()
	kept := c.do(&api.Put{Key: key}).GetPut().Version
	c.survivor(home)()
	c.refused(c.ask(&api.Changes{Key: key, After: &lost}), api.Code_CODE_TRUNCATED)
	c.ok(c.ask(&api.Changes{Key: key, After: &kept}))
}

// Whichever partition loses whichever of the messages, all work is handed out in the end, and the limit then holds again.
func TestNoLimitStaysShutAfterARecovery(t *testing.T) {
	for victim := range partitionCount {
		for stage := range 5 {
			t.Run(fmt.Sprintf("partition %d loses all from stage %d", victim, stage), func(t *testing.T) {
				c := newCluster(t)
				scope, recoverVictim := &api.LimitScope{Workflow: flow}, func() {}
				start := func(name string) { c.do(&api.Start{RunId: in(site, name), Workflow: flow}) }
				finishAll := func() (most int) {
					c.settle()
					for ; ; c.settle() {
						runs := c.worker(site, longLease).claim(10)
						most = max(most, len(runs))
						if len(runs) == 0 {
							return most
						}
						for _, h := range runs {
							h.finish("")
						}
					}
				}
				for i, act := range []func(){
					func() {
						c.do(&api.Limit{Scope: scope, Concurrency: 2})
						c.settle()
						c.do(&api.Limit{Scope: scope, Concurrency: 1})
					},
					func() { c.settle(); start("a"); start("b") },
					c.settle,
					func() { c.worker(site, 5*second).take().finish("") },
					c.settle,
				} {
					act()
					if i == stage {
						recoverVictim = c.survivor(victim)
					}
				}
				recoverVictim()
				c.pass(longLease + 1)
				start("c")
				finishAll()
				for _, name := range []string{"a", "b", "c"} {
					if run := c.ask(&api.DescribeRun{RunId: in(site, name)}).GetRun(); run != nil && !run.Status.Ended() {
						t.Errorf("%v", run)
					}
				}
				c.do(&api.Limit{Scope: scope, Concurrency: 1})
				c.settle()
				start("d")
				start("e")
				want(t, "runs at once", finishAll(), 1)
				c.wantStatus(in(site, "e"), api.RunStatus_RUN_STATUS_COMPLETED)
			})
		}
	}
}

func TestAJobWhoseGrantWasLostAsksAgain(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1})
	c.settle()
	c.do(&api.Push{Queue: "q", Route: routes[site]})
	recoverSite := c.survivor(site)
	c.settle()
	recoverSite()
	c.settle()
	want(t, "jobs", len(c.do(&api.Pop{Queue: "q", Route: routes[site]}).GetPop().Jobs), 1)
}

// Home takes a request out of its outbox some time after the outcome, so a recovered site can get it a second time.
func TestARecoveredSiteDoesNotApplyARequestThatWasAnswered(t *testing.T) {
	for _, then := range []string{"tries again", "records the refusal"} {
		t.Run("the worker "+then, func(t *testing.T) {
			c, _, h := story(t)
			key, recoverSite := in(site, "n"), c.survivor(site)
			c.do(&api.Put{Key: key, Value: []byte("text")}) // It has the step refused, and is then lost.
			h.step("0", commit("remote", add(key)))
			c.receive(c.unsent(home, site))
			c.carry(site, home)
			history, effect := "0:remote", "1"
			next := commit("remote", add(key))
			if then == "records the refusal" {
				history, effect, next = "0:remote!refused", "", commit("remote")
				next.Step.Failure = c.ok(h.await("0")).GetStep().Refusal.AsFailure()
			}
			h.step("0", next)
			recoverSite()
			c.settle()
			next.Id = nil
			h.step("0", next)
			c.settle()
			want(t, "effect", c.value(key), effect)
			c.wantHistory(h.id(), history)
			c.wantStatus(h.id(), running)
		})
	}
}

func TestARunIsPausedIfItsSiteFindsThatARecordedStepWasLost(t *testing.T) {
	for _, left := range []string{"request", "visit"} {
		t.Run("by its "+left, func(t *testing.T) {
			c, _, h := story(t)
			key, recoverSite := in(site, "n"), c.survivor(site)
			if left == "request" {
				h.step("0", commit("swap", add(key)))
				c.receive(c.unsent(home, site))
			} else {
				h.step("0", openAt(site))
				c.settle()
				recoverSite = c.survivor(site)
				h.step("0", atSite(commit("swap", add(key))))
			}
			c.carry(site, home)
			recoverSite()
			c.pass(2 * second)
			c.settle()
			c.wantPausedOver(h.id(), "is recorded, but its effects were lost")
			c.wantHistory(h.id(), "0:swap")
			want(t, "effect", c.value(key), "")
		})
	}
}

// The site has told the worker of a success, and has then lost it before home heard of it.
func TestARunIsPausedIfItsWorkerGoesOnFromASuccessThatWasLost(t *testing.T) {
	ways := map[string]struct {
		at   string
		goOn func(*held)
	}{
		"to the next step": {"0", func(h *held) { h.try("1", call("next", "")) }},
		"to a join":        {"0.0/0", func(h *held) { h.try("0", join()) }},
		"to its end":       {"0", func(h *held) { h.c.tryEffect(h.finishing("")) }},
		"to a new start": {"0", func(h *held) {
			h.c.tryEffect(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{}})
		}},
	}
	for name, way := range ways {
		for _, when := range []string{"before and after", "after"} {
			t.Run(name+", "+when+" the recovery", func(t *testing.T) {
				c, w, h := story(t)
				key := in(site, "n")
				h.step(way.at, openAt(site))
				c.settle()
				recoverSite := c.survivor(site)
				want(t, "told of a success", h.step(way.at, atSite(commit("swap", add(key)))).Event != nil, true)
				if when != "after" {
					way.goOn(h)
				}
				recoverSite()
				c.settle()
				way.goOn(h)
				c.refused(h.try("1", call("next", "")), api.Code_CODE_LEASE_LOST)
				h.handBack()
				c.wantPausedOver(h.id(), "went on from a success that was lost")

				c.control(h.id(), resume)
				h = w.take()
				h.step(way.at, commit("swap", add(key)))
				c.settle()
				c.wantHistory(h.id(), way.at+":swap")
				want(t, "effect", c.value(key), "1")
				h.finish("")
				c.wantStatus(h.id(), completed)
			})
		}
	}
}

func TestARunThatIsBeingReplacedDoesNotCompleteWithoutALostStep(t *testing.T) {
	c, _, h := story(t)
	h.step("0", openAt(site))
	c.settle()
	recoverSite, uid := c.survivor(site), c.describe(h.id()).Uid
	h.step("0", atSite(commit("swap", add(in(site, "n")))))
	h.finish("")
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE})
	recoverSite()
	c.settle()
	want(t, "the old run", c.ok(c.ask(&api.DescribeRun{RunId: h.id(), Uid: uid})).GetRun().Status, api.RunStatus_RUN_STATUS_TERMINATED)
	c.wantStatus(h.id(), ready)
}

func TestAVisitFromBeforeARecoveryTakesNoAttempt(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	h.step("0", openAt(site))
	c.settle()
	recoverSite, before := c.survivor(site), c.at
	c.pass(2 * second)
	c.settle()
	h.step("0", commit("swap", add(in(home, "n"))))
	c.at = before // By the heir's clock, the visit has time left.
	recoverSite()
	c.refused(h.try("0", atSite(commit("late", add(key)))), api.Code_CODE_LEASE_LOST)
	c.pass(2 * second)
	c.settle()
	c.wantStatus(h.id(), running)
}

// A request that the recovered site has never seen cannot have had effects there.
func TestARunIsNotPausedOverARequestWhenHomeAndSiteAreBothRecovered(t *testing.T) {
	c, _, h := story(t)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.recoverFrom(home, c.copyOf(home))
	c.survivor(site)()
	c.settle()
	c.pass(longLease + 1)
	c.worker(home, longLease).take().step("0", commit("remote", add(in(site, "n"))))
	c.settle()
	c.wantHistory(h.id(), "0:remote")
	want(t, "effect", c.value(in(site, "n")), "1")
}
