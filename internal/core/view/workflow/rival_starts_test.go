package workflow_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// contestedID looks like one that a job's number has named.
var contestedID = in(site, "job-42")

// starter leaves, before a loss, what is to name contestedID. n tells two of a kind apart.
type starter struct {
	leave func(c *cluster, n int, start *api.Start) (arrive func())
	// isRequest says that it is sent again even if an heir has kept it, and isNew that its run is paused even without a rival.
	isRequest, isNew bool
}

// claimFrom is for a worker that leaves at once, unless the test goes on with its runs.
func (c *cluster) claimFrom(source *api.Claim_Source, use func(*held)) {
	w := c.worker(site, longLease)
	claim := w.command(&api.Claim{Lease: w.lease, Limit: 10, Sources: []*api.Claim_Source{source}})
	for _, a := range c.ok(c.try(claim)).Results[0].GetClaim().Runs {
		use(&held{c: c, Activation: a})
	}
	w.giveUp()
}

func (c *cluster) takeJobsOf(n int) {
	c.claimFrom(&api.Claim_Source{Workflow: flow, Queue: fmt.Sprint("queue-", n)}, func(*held) {})
}

func asStart(_ int, s *api.Start) proto.Message { return s }

func asPush(n int, s *api.Start) proto.Message {
	return &api.Push{Queue: fmt.Sprint("queue-", n), RunId: s.RunId, Payload: s.Input}
}

func asSignal(_ int, s *api.Start) proto.Message {
	return &api.Signal{RunId: s.RunId, Name: "s", Start: s}
}

type startForm func(int, *api.Start) proto.Message

func byRequest(how string, form startForm, isNew bool) starter {
	return starter{isRequest: true, isNew: isNew, leave: func(c *cluster, n int, s *api.Start) func() {
		retried := &api.Command{Effects: effects(form(n, s))}
		c.prepare(retried)
		return func() {
			c.try(map[string]*api.Command{
				"retry": retried,
				"key":   {IdempotencyKey: fmt.Sprint(n), Effects: effects(form(n, s))},
				"once":  {Effects: effects(&api.Put{Key: api.OncePrefix + in(site, fmt.Sprint(n))}, form(n, s))},
			}[how])
			c.takeJobsOf(n)
		}
	}}
}

func byStep(step func(*api.Start) *api.Command) starter {
	return starter{leave: func(c *cluster, n int, s *api.Start) func() {
		name := fmt.Sprint("parent-", n)
		c.do(&api.Start{RunId: in(site, name), Workflow: name})
		return func() { c.claimFrom(&api.Claim_Source{Workflow: name}, func(h *held) { h.try("0", step(s)) }) }
	}}
}

func byMessage(step func(*api.Start) *api.Command) starter {
	return starter{leave: func(c *cluster, n int, s *api.Start) func() {
		from := []int{home, third}[n]
		h := c.worker(from, longLease).begin("sender")
		h.step("0", step(s))
		return func() {
			for range 3 { // A site that has lost entries has the step tried again.
				c.carry(from, site)
				c.carry(site, from)
				h.try("0", step(s))
			}
		}
	}}
}

var starters = map[string]starter{
	"a retry":                 byRequest("retry", asStart, false),
	"a keyed start":           byRequest("key", asStart, false),
	"a keyed push":            byRequest("key", asPush, false),
	"a keyed signal":          byRequest("key", asSignal, true),
	"a transaction":           byRequest("once", asStart, true),
	"a transaction's job":     byRequest("once", asPush, true),
	"a step":                  byStep(func(s *api.Start) *api.Command { return commit("open", s) }),
	"a step's signal":         byStep(func(s *api.Start) *api.Command { return commit("open", asSignal(0, s)) }),
	"a parent":                byStep(func(s *api.Start) *api.Command { return child(s.RunId) }),
	"a step from elsewhere":   byMessage(func(s *api.Start) *api.Command { return commit("open", s) }),
	"a signal from an outbox": byMessage(func(s *api.Start) *api.Command { return sending(commit("open"), asSignal(0, s)) }),
	"a job": {leave: func(c *cluster, n int, s *api.Start) func() {
		c.do(asPush(n, s))
		return func() { c.takeJobsOf(n) }
	}},
}

// contest has the starters arrive in an order, around a loss if there is one. It gives the run's keys, unless no release lets it make its call.
// Their inputs differ, so a later one is refused if it can be.
func contest(t *testing.T, loss string, kinds []starter, order ...int) (keys string) {
	c := newCluster(t)
	c.retain(day)
	var arrive []func()
	for n, kind := range kinds {
		arrive = append(arrive, kind.leave(c, n, &api.Start{RunId: contestedID, Workflow: flow, Input: fmt.Append(nil, n)}))
	}
	c.pass(second)
	c.advance(second)
	if loss != "" {
		c.partitions[site].requests += 10 // so that no new request has a lost one's id
	}
	kept := order[:min(len(order), map[string]int{"an heir has kept one": 1, "an heir has kept both": 2}[loss])]
	c.partitions[site].cutOff = len(kept) > 0
	for _, n := range kept {
		arrive[n]()
	}
	switch loss {
	case "":
	case "a restore":
		c.recoverFrom(site, c.copyOf(site))
		c.partitions[site].machine.Leap(1<<41, 0, c.at.Now)
		c.hearOfRecovery()
	case "a vouch":
		c.oldDisk(site)()
	default:
		recoverSite := c.survivor(site)
		c.partitions[site].cutOff = false
		recoverSite()
	}
	for _, n := range order {
		if kinds[n].isRequest || !slices.Contains(kept, n) {
			arrive[n]()
		}
	}
	c.releaseRuns("")
	c.claimFrom(&api.Claim_Source{Workflow: flow}, func(h *held) {
		if h.id() == contestedID && h.step("0", opening("charge")).RetryNow {
			keys = fmt.Sprintf("%x", h.Incarnation)
		}
	})
	c.wantNewKey(contestedID, keys == "")
	return keys
}

func TestWhicheverStarterWinsAfterALossItsRunHasTheLostKeysOrIsPaused(t *testing.T) {
	losses := []string{"a restore", "a recovery", "a vouch", "an heir has kept one", "an heir has kept both"}
	for name, first := range starters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alone := contest(t, "", []starter{first}, 0)
			for _, loss := range losses {
				if keys := contest(t, loss, []starter{first}, 0); keys != alone && (keys != "" || !first.isNew) {
					t.Errorf("alone, %s: the keys are %q, and were %q", loss, keys, alone)
				}
			}
			for other, rival := range starters {
				pair := []starter{first, rival}
				lost := contest(t, "", pair, 0, 1)
				for _, loss := range losses {
					for _, order := range [][]int{{0, 1}, {1, 0}} {
						if keys := contest(t, loss, pair, order...); keys != "" && keys != lost {
							t.Errorf("before %s, %s, then in the order %v: the call has new keys", other, loss, order)
						}
					}
				}
			}
		})
	}
}
