package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// isHeld plays the next run of a partition up to a call, and tells whether it is paused there. If it learns, it reads a signal first.
func (c *cluster) isHeld(p int, learns bool) bool {
	c.t.Helper()
	c.settle()
	h, at := c.worker(p, longLease).take(), "0"
	if learns {
		c.signal(h.id(), "invoice", "2")
		h.step("0", signalOr("invoice", minute))
		at = "1"
	}
	h.step(at, opening("charge"))
	held := c.describe(h.id()).HasKeyInDoubt()
	want(c.t, "a held run's calls are opened first", h.OpenCallsFirst || !held, true)
	return held
}

func startOf(id string) *api.Start { return &api.Start{RunId: id, Workflow: flow} }

// A commit may have read other data than in the lost history, so even the first call of the run that it starts is in doubt.
func TestARunThatARepeatedStepStartsAgainIsHeld(t *testing.T) {
	for name, effect := range map[string]func(id string) proto.Message{
		"start":  func(id string) proto.Message { return startOf(id) },
		"push":   func(id string) proto.Message { return &api.Push{Queue: jobs, RunId: id} },
		"signal": func(id string) proto.Message { return &api.Signal{RunId: id, Name: "s", Start: startOf(id)} },
	} {
		for where, p := range map[string]int{"at home": home, "elsewhere": site} {
			t.Run(name+" "+where, func(t *testing.T) {
				c, _, h := afterLoss(t)
				h.step("0", commit("open", effect(in(p, "account"))))
				want(t, "held", c.isHeld(p, false), true)
			})
			t.Run(name+" "+where+" from the outbox", func(t *testing.T) {
				c, _, h := afterLoss(t)
				h.step("0", sending(commit("open"), effect(in(p, "account"))))
				want(t, "held", c.isHeld(p, false), true)
			})
		}
	}
}

func TestARunIsHeldIfTheLostHistoryMayHaveHadItsStart(t *testing.T) {
	id := in(site, "account")
	for name, play := range map[string]func(c *cluster, h *held, recoverSite func()){
		"a request that is sent again": func(c *cluster, _ *held, recoverSite func()) {
			cmd := &api.Command{Effects: effects(startOf(id))}
			c.prepare(cmd)
			recoverSite()
			c.ok(c.try(cmd))
		},
		"a request that is sent again by a client whose clock is ahead": func(c *cluster, _ *held, recoverSite func()) {
			cmd := &api.Command{Effects: effects(startOf(id))}
			c.prepare(cmd)
			cmd.Id.FirstSentMs += 60 * minute
			recoverSite()
			c.ok(c.try(cmd))
		},
		"a push that is sent again": func(c *cluster, _ *held, recoverSite func()) {
			cmd := &api.Command{Effects: effects(&api.Push{Queue: jobs, RunId: id})}
			c.prepare(cmd)
			recoverSite()
			c.ok(c.try(cmd))
		},
		"a message that is delivered again": func(c *cluster, h *held, recoverSite func()) {
			h.step("0", sending(commit("open"), startOf(id)))
			c.receive(c.unsent(home, site))
			recoverSite()
		},
		"a child's start that is delivered again": func(c *cluster, h *held, recoverSite func()) {
			h.step("0", child(id))
			c.receive(c.unsent(home, site))
			recoverSite()
		},
		"a step that its site has lost": func(c *cluster, h *held, recoverSite func()) {
			h.step("0", commit("open", startOf(id)))
			c.carry(home, site)
			recoverSite()
			c.settle()
			h.step("0", commit("open", startOf(id)))
		},
		"a schedule": func(c *cluster, _ *held, _ func()) {
			c.do(&api.Schedule{Name: id, Cron: "@every 1m", Workflow: flow})
			s := c.copyOf(site)
			c.pass(minute + second)
			c.term++
			c.partitions[site].store, c.partitions[site].machine = s, view.New(s)
			c.partitions[site].machine.Leap(1<<40, 0, c.at.Now)
			c.hearOfRecovery()
		},
		"a signal's start that waits for its id": func(c *cluster, _ *held, _ func()) {
			c.do(startOf(id))
			c.do(&api.Signal{RunId: id, Name: "next", Start: startOf(id)})
			c.survivor(site)()
			c.worker(site, longLease).take().finish("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			play(c, h, c.survivor(site))
			want(t, "held", c.isHeld(site, true), true)
		})
	}
}

// Whoever resumes one run cannot know what else is going to name the ids of the runs that it starts.
func TestTheChildOfAResumedRunIsHeldUntilTheRelease(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0", commit("read"))
	h.step("1", child(in(site, "first")))
	c.ok(h.handBack())
	c.control(h.id(), resume)
	h = w.take()
	h.step("1", child(in(site, "first")))
	want(t, "the child of the step that was paused is held", c.isHeld(site, false), true)
	h.step("2", child(in(site, "second")))
	want(t, "a later one is held", c.isHeld(site, false), true)

	h.continueAsNew("")
	h = w.take()
	h.step("0", child(in(site, "third")))
	c.wantNewKey(h.id(), true)
	c.ok(h.handBack())
	c.control(h.id(), resume)
	h = w.take()
	h.step("0", child(in(site, "third")))
	want(t, "held in the next generation", c.isHeld(site, false), true)

	c.releaseRuns("")
	h.step("1", child(in(site, "fourth")))
	want(t, "held once all runs are released", c.isHeld(site, true), false)
}

func TestWhatIsFirstStartedAfterALossIsNotHeld(t *testing.T) {
	c, _, h := story(t)
	c.do(&api.Schedule{Name: in(site, "daily"), Cron: "@every 1m", Workflow: flow})
	c.survivor(site)()
	h.step("0", commit("open", startOf(in(site, "a"))))
	want(t, "a step's run is held", c.isHeld(site, true), false)
	h.step("1", child(in(site, "b")))
	want(t, "a child is held", c.isHeld(site, true), false)
	c.do(&api.Push{Queue: jobs, RunId: in(site, "c")})
	want(t, "a job's run is held", c.isHeld(site, true), false)
	c.pass(minute)
	want(t, "a schedule's run is held", c.isHeld(site, true), false)
}

// startKeyed sends a request under an idempotency key, as a new one, and gives what the keys of its runs are made of.
func (c *cluster) startKeyed(request keyedStart) (runs []*held, keys string) {
	c.t.Helper()
	c.ok(c.try(&api.Command{IdempotencyKey: request.key, Effects: effects(request.kinds...)}))
	c.settle()
	runs = c.worker(site, longLease).claim(uint32(request.runs))
	want(c.t, "runs", len(runs), request.runs)
	slices.SortFunc(runs, func(a, b *held) int { return strings.Compare(a.id(), b.id()) })
	for _, h := range runs {
		own := string(h.Incarnation) + h.id()
		want(c.t, "another has its keys", strings.Contains(keys, own), false)
		keys += own
	}
	return runs, keys
}

type keyedStart struct {
	key   string
	kinds []proto.Message
	runs  int
}

var (
	jobWithoutID = &api.Push{Queue: jobs, Route: routes[site]}
	keyedStarts  = map[string]keyedStart{
		"a start":                {"order-7", []proto.Message{startOf(in(site, "booking"))}, 1},
		"a signal with a start":  {"order-7", []proto.Message{withStart(in(site, "booking"), "k")}, 1},
		"a push":                 {"order-7", []proto.Message{&api.Push{Queue: jobs, RunId: in(site, "booking")}}, 1},
		"pushes without run ids": {"order-7", []proto.Message{jobWithoutID, jobWithoutID}, 2},
	}
)

func TestAKeyedStartThatIsSentAgainAfterALossHasItsKeys(t *testing.T) {
	for name, request := range keyedStarts {
		for _, released := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", released ", released), func(t *testing.T) {
				c := newCluster(t)
				c.retain(day)
				recoverSite := c.survivor(site)
				c.pass(minute)
				_, lost := c.startKeyed(request)
				recoverSite()
				c.pass(minute)
				c.retain(2 * day)
				if c.hearOfRecovery(); released {
					c.releaseRuns("")
				}
				runs, again := c.startKeyed(request)
				want(t, "the keys are the same", again == lost, true)
				h := runs[0]
				if _, isSignal := request.kinds[0].(*api.Signal); isSignal && !released { // The lost run may have been another request's.
					h.step("0", opening("reserve"))
					c.wantNewKey(h.id(), true)
					return
				}
				if request.runs == 1 && !released { // Another request may yet come for its id.
					h.step("0", opening("reserve"))
					want(t, "its first call is held", c.describe(h.id()).HasKeyInDoubt(), true)
					c.ok(h.handBack())
					c.releaseRuns("")
					c.control(h.id(), resume)
					h, released = c.takeAt(h.id()), true
				}
				want(t, "its first call is made", h.step("0", opening("reserve")).RetryNow, true)
				h.step("0", call("reserve", ""))
				h.step("1", opening("charge"))
				want(t, "a call that may differ is held", c.describe(h.id()).HasKeyInDoubt(), !released)
				c.wantNewKey(h.id(), false)
			})
		}
	}
}

func TestAKeyedStartThatIsSentAgainInAnotherPeriodIsPaused(t *testing.T) {
	for name, request := range keyedStarts {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.retain(day)
			c.pass(day - c.at.Now%day - minute)
			recoverSite := c.survivor(site)
			c.startKeyed(request)
			c.pass(2 * minute)
			recoverSite()
			runs, _ := c.startKeyed(request)
			for _, h := range runs {
				h.step("0", opening("charge"))
				c.wantNewKey(h.id(), true)
			}
		})
	}
}

func TestAKeyThatIsUsedAgainOnceItIsForgottenGivesNewKeys(t *testing.T) {
	for name, request := range keyedStarts {
		t.Run(name, func(t *testing.T) {
			c, seen := newCluster(t), map[string]bool{}
			for i, keptMs := range []int64{minute, minute, 2 * minute, minute, minute} {
				if c.retain(keptMs); i == 3 {
					c.survivor(site)()
					c.releaseRuns("")
				}
				runs, incarnations := c.startKeyed(request)
				want(t, "an earlier run had those keys", seen[incarnations], false)
				seen[incarnations] = true
				for _, h := range runs {
					c.control(h.id(), terminate)
				}
				c.pass(keptMs + 1)
				c.settle()
			}
		})
	}
}

func TestAChangeOfALongRetentionKeepsTheKeysOfAKeyedStart(t *testing.T) {
	c := newCluster(t)
	c.retain(day)
	recoverSite := c.survivor(site)
	c.retain(7 * day)
	_, lost := c.startKeyed(keyedStarts["a start"])
	c.retain(day)
	recoverSite()
	_, again := c.startKeyed(keyedStarts["a start"])
	want(t, "the keys are the same", again == lost, true)
}

func TestAKeyedStartIsPausedForAsLongAsARaisedRetentionLasts(t *testing.T) {
	c := newCluster(t)
	c.retain(minute)
	c.survivor(site)()
	c.retain(day)
	c.hearOfRecovery() // which brings the settings
	c.pass(5 * minute)
	runs, _ := c.startKeyed(keyedStarts["a start"])
	runs[0].step("0", opening("charge"))
	c.wantNewKey(runs[0].id(), true)
}

// Such a key can be deleted and used again at once, so no run's keys may come from it.
func TestTheKeyOfATransactionOrASignalPausesWhatIsSentAgain(t *testing.T) {
	onceMark := &api.Put{Key: api.OncePrefix + in(site, "order-7"), TtlMs: day}
	for name, request := range map[string]keyedStart{
		"a transaction": {"", []proto.Message{onceMark, startOf(in(site, "booking")), jobWithoutID}, 2},
		"a signal":      {"", []proto.Message{withStart(in(site, "booking"), "k")}, 1},
	} {
		for _, released := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", released ", released), func(t *testing.T) {
				c := newCluster(t)
				recoverSite := c.survivor(site)
				_, lost := c.startKeyed(request)
				if recoverSite(); released {
					c.releaseRuns("")
				}
				runs, again := c.startKeyed(request)
				want(t, "the keys are the same", again == lost, false)
				for _, h := range runs {
					h.step("0", opening("charge"))
					c.wantNewKey(h.id(), !released)
				}
			})
		}
	}
}

func TestARunThatAnotherSignalStartsAfterALossIsPaused(t *testing.T) {
	c, request := newCluster(t), keyedStarts["a signal with a start"]
	c.retain(day)
	recoverSite := c.survivor(site)
	c.startKeyed(request)
	recoverSite()
	request.key = "another"
	runs, _ := c.startKeyed(request)
	c.releaseRuns("")
	runs[0].step("0", opening("charge"))
	c.wantNewKey(runs[0].id(), true)
}

// It looks just like the lost request's own retry, but has another origin.
func TestAKeyThatIsSentAgainDuringTheOutagePausesItsRun(t *testing.T) {
	id := in(site, "booking")
	for name, kinds := range map[string][]proto.Message{
		"a transaction": {&api.Put{Key: api.OncePrefix + in(site, "order-7")}, startOf(id)},
		"a signal":      {withStart(id, "k")},
		"an update":     {&api.Signal{RunId: id, Name: "s", UpdateId: "bid", Start: startOf(id)}},
	} {
		for _, released := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", released ", released), func(t *testing.T) {
				c := newCluster(t)
				recoverSite := c.survivor(site)
				c.startKeyed(keyedStart{"", kinds, 1})
				waiting := &api.Command{Effects: effects(kinds...)}
				c.prepare(waiting)
				if recoverSite(); released {
					c.releaseRuns("")
				}
				c.ok(c.try(waiting))
				c.takeAt(id).step("0", opening("charge"))
				c.wantNewKey(id, true)
			})
		}
	}
}

func TestASignalThatIsSentAgainBeforeTheReleaseAndAppliesAfterItPausesItsRun(t *testing.T) {
	c, id := newCluster(t), in(site, "booking")
	c.retain(day)
	recoverSite := c.survivor(site)
	c.send(withStart(id, "k"))
	recoverSite()
	c.pass(minute)
	delayed := &api.Command{Effects: effects(withStart(id, "k"))}
	c.prepare(delayed)
	c.pass(second)
	c.releaseRuns("")
	c.ok(c.try(delayed))
	c.takeAt(id).step("0", opening("charge"))
	c.wantNewKey(id, true)
}

func TestARunThatAnotherKeyStartsAfterALossIsPaused(t *testing.T) {
	id := in(site, "booking")
	for _, kind := range []string{"a start", "a push"} {
		for _, takenFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", taken before the other repeat ", takenFirst), func(t *testing.T) {
				c := newCluster(t)
				c.retain(day)
				send := func(key string) {
					c.ok(c.try(&api.Command{IdempotencyKey: key, Effects: effects(keyedStarts[kind].kinds...)}))
				}
				recoverSite := c.survivor(site)
				send("a")
				send("b")
				recoverSite()
				if send("b"); takenFirst {
					h := c.takeAt(id)
					want(t, "the call is made before the release", h.step("0", opening("charge")).RetryNow, false)
					c.ok(h.handBack())
				}
				send("a")
				if c.releaseRuns(""); takenFirst {
					c.control(id, resume)
				}
				c.pass(30 * day)
				c.takeAt(id).step("0", opening("charge"))
				c.wantNewKey(id, true)
				c.pass(400 * day)
				want(t, "rows", c.rows(workflow.RepeatedStarts, workflow.RepeatedStarts+1), 0)
			})
		}
	}
}

func TestARunIsPausedThoughItsRivalIsRefused(t *testing.T) {
	c, id := newCluster(t), in(site, "booking")
	c.retain(day)
	send := func(key string) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: key, Effects: effects(&api.Start{RunId: id, Workflow: flow, Input: []byte(key)})})
	}
	recoverSite := c.survivor(site)
	c.ok(send("a"))
	recoverSite()
	c.ok(send("b"))
	c.refused(send("a"), api.Code_CODE_ALREADY_EXISTS)
	c.releaseRuns("")
	c.takeAt(id).step("0", opening("charge"))
	c.wantNewKey(id, true)
}

// Whichever comes first after the loss, the other may have started the run in the lost history.
func TestARunIsPausedIfAKeyedStartAndOlderWorkNameItsID(t *testing.T) {
	id := in(site, "booking")
	older := map[string]func(c *cluster){
		"a job": func(c *cluster) { c.do(&api.Push{Queue: jobs, RunId: id, DelayMs: minute}) },
		"a message": func(c *cluster) {
			c.worker(home, longLease).begin("sender").step("0", sending(commit("open"), startOf(id)))
		},
	}
	for name, leave := range older {
		for _, kind := range []string{"a start", "a push"} {
			for _, olderFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " and ", kind, ", the older first: ", olderFirst), func(t *testing.T) {
					c := newCluster(t)
					c.retain(day)
					leave(c)
					c.survivor(site)()
					send := func() { c.ok(c.try(&api.Command{IdempotencyKey: "a", Effects: effects(keyedStarts[kind].kinds...)})) }
					if !olderFirst {
						send()
					}
					c.pass(2 * minute)
					c.settle()
					h := c.worker(site, longLease).claim(2)[0]
					want(t, "the call is made before the release", h.step("0", opening("charge")).RetryNow, false)
					c.ok(h.handBack())
					if olderFirst {
						send()
						c.releaseRuns("")
						c.control(id, resume)
						c.worker(site, longLease).claim(2)[0].step("0", opening("charge"))
					}
					c.wantNewKey(id, true)
				})
			}
		}
	}
}

func TestAReleaseFreesTheRunOfAnOlderJobWithoutARival(t *testing.T) {
	c, id := newCluster(t), in(site, "booking")
	c.do(&api.Push{Queue: jobs, RunId: id})
	c.survivor(site)()
	c.releaseRuns("")
	want(t, "the call is made", c.takeAt(id).step("0", opening("charge")).RetryNow, true)
}

func TestAKeyedRepeatIsNoRivalOfARunFromBeforeTheLoss(t *testing.T) {
	c, id := newCluster(t), in(site, "booking")
	c.retain(day)
	c.do(startOf(id))
	c.pass(minute)
	c.survivor(site)()
	c.releaseRuns(flow)
	h := c.takeAt(id)
	h.step("0", opening("reserve"))
	h.step("0", call("reserve", ""))
	c.ok(c.try(&api.Command{IdempotencyKey: "a", Effects: effects(startOf(id))}))
	want(t, "the call is made", h.step("1", opening("charge")).RetryNow, true)
}

func TestTheJobsOfAReleasedRunAreRivalsHoweverLateTheyAreTaken(t *testing.T) {
	c, w, _ := story(t)
	c.retain(minute)
	w.giveUp()
	c.survivor(home)()
	c.releaseRuns("")
	h, id := c.worker(home, longLease).take(), in(home, "charge")
	for i := range 2 {
		h.step(fmt.Sprint(i), commit("push", &api.Push{Queue: jobs, RunId: id}))
	}
	c.pass(2 * minute)
	c.takeAt(id).step("0", opening("charge"))
	c.wantNewKey(id, true)
}
