package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

// releaseRuns is the part of `keelson workflow release` that stands.
func (c *cluster) releaseRuns(workflow string) {
	c.t.Helper()
	c.releaseRound(&api.ReleaseRuns{Workflow: workflow, Covers: c.releaseRound(&api.ReleaseRuns{Workflow: workflow})})
}

func (c *cluster) releaseRound(release *api.ReleaseRuns) (results []*api.ReleaseRunsResult) {
	c.t.Helper()
	for slot := uint32(0); slot < api.Slots; {
		result := c.ok(c.try(&api.Command{Slot: slot, Effects: effects(release)})).Results[0].GetReleaseRuns()
		results, slot = append(results, result), result.SlotEnd
	}
	return results
}

// Each run makes a call and starts the next in another partition, a day later. Only an operator can say that none of them need be held.
func TestAChainOfRunsIsNotHeldForEverAfterOneRecovery(t *testing.T) {
	const days = 10
	for name, test := range map[string]struct {
		workflow string
		held     int
	}{
		"all are released":             {"", 1},
		"its workflow is released":     {flow, 1},
		"another workflow is released": {"other", days},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := afterLoss(t)
			held := 0
			for day := range days {
				h.step("0", commit("read"))
				h.step("1", opening("charge"))
				if c.describe(h.id()).HasKeyInDoubt() {
					if held++; held == 1 {
						c.releaseRuns(test.workflow)
					}
					c.ok(h.handBack())
					c.control(h.id(), resume)
					h = w.take()
				}
				h.step("1", call("charge", ""))
				next := []int{site, third, home}[day%3]
				h.step("2", sending(commit("next"), startOf(in(next, fmt.Sprint("day-", day)))))
				h.finish("")
				c.settle()
				c.pass(24 * 60 * minute)
				w = c.worker(next, longLease)
				h = w.take()
			}
			want(t, "runs that were held", held, test.held)
		})
	}
}

func TestAReleaseCoversARunThatHasYetToComeToItsCall(t *testing.T) {
	c, _, h := afterLoss(t)
	h.step("0", commit("read"))
	c.releaseRuns("")
	want(t, "the call may begin", h.step("1", opening("charge")).RetryNow, true)
}

func TestAReleaseOfOneWorkflowDoesNotCoverTheOthersThatItStarts(t *testing.T) {
	c, _, h := afterLoss(t)
	c.releaseRuns(flow)
	h.step("0", commit("read"))
	h.step("1", commit("open", &api.Start{RunId: in(home, "account"), Workflow: "other"}))
	c.wantKeyInDoubt(h.id(), false)
	w := c.worker(home, longLease)
	claim := w.command(&api.Claim{Lease: w.lease, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "other"}}})
	account := &held{c: c, Activation: c.ok(c.try(claim)).Results[0].GetClaim().Runs[0]}
	account.step("0", commit("read"))
	account.step("1", opening("charge"))
	c.wantKeyInDoubt(account.id(), true)
}

func TestAReleaseCoversNoLaterLoss(t *testing.T) {
	c, w, h := afterLoss(t)
	c.releaseRuns("")
	h.step("0", commit("read"))
	w.giveUp()
	c.pass(second)
	c.survivor(home)()
	h = c.worker(home, longLease).take()
	h.step("1", child(in(site, "kid")))
	want(t, "held in a partition that has lost nothing", c.isHeld(site, true), true)
	h.step("2", opening("charge"))
	c.wantKeyInDoubt(h.id(), true)
}

// Home's clock is a minute behind the site's when it is recovered again, a second after the release.
func TestAReleaseCoversNoLaterLossOfAPartitionWithASlowerClock(t *testing.T) {
	c, w, h := afterLoss(t)
	c.releaseRuns("")
	c.at.Lag = minute
	c.ok(c.try(&api.Command{Slot: api.NameSlot(namespace, in(site, "kid")), Effects: effects(&api.ReleaseRuns{})}))
	c.releaseRuns("")
	c.at.Lag = 0
	h.step("0", commit("read"))
	w.giveUp()
	c.pass(second)
	c.survivor(home)()
	h = c.worker(home, longLease).take()
	h.step("1", child(in(site, "kid")))
	want(t, "held in a partition that has lost nothing", c.isHeld(site, true), true)
}

func TestAReleaseThatIsCutShortTakesNothingBack(t *testing.T) {
	c, _, h := afterLoss(t)
	h.step("0", child(in(site, "kid")))
	c.settle()
	c.releaseRuns("")
	c.releaseRound(new(api.ReleaseRuns))
	want(t, "held", c.isHeld(site, true), false)
}
