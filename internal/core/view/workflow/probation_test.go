package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

const (
	amongAll  = api.ProbationTerms_ISOLATION_NONE
	amongFew  = api.ProbationTerms_ISOLATION_FEW
	amongNone = api.ProbationTerms_ISOLATION_ALONE
)

// loseWith has a new worker claim the one run that is ready, do something with it, and die.
func (c *cluster) loseWith(do func(*held)) *api.ProbationTerms {
	c.t.Helper()
	h := c.worker(home, shortLease).take()
	do(h)
	c.pass(2 * shortLease)
	return h.Probation
}

func (h *held) beginProbation() {
	h.c.do(&api.Probation{Hold: h.Hold, Stage: &api.Probation_Begin{Begin: true}})
}

func (h *held) survive() {
	h.beginProbation()
	h.c.do(&api.Probation{Hold: h.Hold, Stage: &api.Probation_Survived{Survived: true}})
}

func (h *held) attempt(last bool) {
	h.beginProbation()
	h.c.do(&api.Probation{Hold: h.Hold, Stage: &api.Probation_Attempt_{Attempt: &api.Probation_Attempt{Step: "charge", Last: last}}})
}

// lostOnce starts a run, and has it lose its first lease.
func lostOnce(t *testing.T) (*cluster, string) {
	c, id := newCluster(t), in(home, "r")
	c.do(&api.Start{RunId: id, Workflow: flow})
	want(t, "terms of the first activation", c.loseWith(func(*held) {}), nil)
	return c, id
}

func TestARunThatCrashesItsWorkersIsIsolatedAndThenPaused(t *testing.T) {
	for last, levels := range map[bool][]api.ProbationTerms_Isolation{
		false: {amongAll, amongFew, amongNone, amongNone},
		true:  {amongAll, amongFew, amongNone},
	} {
		t.Run(fmt.Sprint("last attempt ", last), func(t *testing.T) {
			c, id := lostOnce(t)
			for crashes, level := range levels {
				c.wantStatus(id, ready)
				want(t, "failing runs", len(c.ok(c.ask(&api.ListRuns{Failing: true})).GetListRuns().Runs), min(crashes, 1))
				want(t, "isolation", c.loseWith(func(h *held) { h.attempt(last) }).Isolation, level)
			}
			info := c.describe(id)
			want(t, "status", info.Status, paused)
			want(t, "lost leases", int(info.LostLeases), 1+len(levels))
			want(t, "kind", info.Failure.Kind, api.Failure_KIND_CRASHED)
			want(t, "the step is named", strings.Contains(info.Failure.Message, `"charge"`), true)

			c.control(id, resume)
			h := c.worker(home, longLease).take()
			want(t, "isolation after a resume", h.Probation.Isolation, amongNone)
			h.beginProbation()
			h.step("0", call("charge", ""))
			info = c.describe(id)
			want(t, "lost leases after a step", info.LostLeases, 0)
			want(t, "failure after a step", info.Failure, nil)
		})
	}
}

func TestOnlyALeaseThatExpiresDuringAProbationIsACrash(t *testing.T) {
	for name, do := range map[string]func(*held){
		"the worker never began the run":    func(*held) {},
		"the worker outlived the probation": (*held).survive,
		"the run began in a crowd": func(h *held) {
			h.c.do(&api.Probation{Hold: h.Hold, Stage: &api.Probation_Begin{Begin: true}, Crowded: true})
		},
		"the run was handed back":              func(h *held) { h.beginProbation(); h.handBack() },
		"a step of the main line was recorded": func(h *held) { h.beginProbation(); h.step(fmt.Sprint(len(h.History)), call("c", "")) },
	} {
		t.Run(name, func(t *testing.T) {
			c, id := lostOnce(t)
			for range 10 {
				want(t, "isolation", c.loseWith(do).GetIsolation(), amongAll)
				c.wantStatus(id, ready)
			}
		})
	}
}

func TestProbationsGrowUntilTheyCatchASlowCrash(t *testing.T) {
	c, id := lostOnce(t)
	const crashAfterMs = 10 * second
	for deaths := 0; c.describe(id).Status != paused; deaths++ {
		want(t, "too many deaths", deaths > 10, false)
		c.loseWith(func(h *held) {
			if h.beginProbation(); h.Probation.LengthMs < crashAfterMs {
				h.survive()
			}
			h.step("0.1/0", retry("another branch", 0))
		})
	}
}

func TestALeaseThatIsGivenUpCountsAgainstNoneOfItsRuns(t *testing.T) {
	c := newCluster(t)
	const n = 3 * state.StepRows
	c.startMany("b", n, "")
	for _, graceful := range []bool{true, false} {
		w := c.worker(home, shortLease)
		for _, h := range w.claim(n) {
			want(t, "terms", h.Probation, nil)
		}
		if graceful {
			w.giveUp()
		}
		c.pass(2 * shortLease)
		for range n / state.StepRows {
			c.pass(1)
		}
	}
	runs := c.worker(home, longLease).claim(n)
	want(t, "runs", len(runs), n)
	for _, h := range runs {
		want(t, "lost leases", c.describe(h.id()).LostLeases, 1)
	}
}

func TestAProbationBeginsWithNewsOfACancel(t *testing.T) {
	c, id := lostOnce(t)
	h := c.worker(home, longLease).take()
	c.control(id, cancel)
	begun := c.do(&api.Probation{Hold: h.Hold, Stage: &api.Probation_Begin{Begin: true}})
	want(t, "canceled", begun.GetProbation().CancelRequested, true)
}

func TestOnlyACallThatKeepsBeingCutShortOutweighsTheStepsOfOtherBranches(t *testing.T) {
	for name, test := range map[string]struct{ commits, end bool }{
		"the call kills its workers": {}, "the calls end, and workers are killed": {end: true},
		"the commit kills its workers": {commits: true}, "the commits end, and workers are killed": {commits: true, end: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := lostOnce(t)
			calls, callsEnd := 0, test.end
			render := func() *api.Command {
				if test.commits {
					return commit("render")
				}
				return call("render", "")
			}
			for deaths := 0; deaths < 12 && c.describe(id).Status != paused; deaths++ {
				c.loseWith(func(h *held) {
					open := func() {
						if opening := retry("render", 0); h.OpenCallsFirst && !test.commits || h.OpenCommitsFirst {
							opening.Step.Kind, opening.Step.Retry = render().Step.Kind, &api.Retry{Postponed: true}
							h.step(fmt.Sprint("0.0/", calls), opening)
						}
					}
					h.beginProbation()
					open()
					if h.Probation.LengthMs < second {
						h.survive()
					}
					if callsEnd {
						h.step(fmt.Sprint("0.0/", calls), render())
						calls++
						open()
					}
					h.step(fmt.Sprint("0.1/", deaths), commit("report"))
				})
			}
			want(t, "paused", c.describe(id).Status == paused, !callsEnd)
		})
	}
}

func TestCodeThatKillsItsWorkerAfterItWasAbandonedIsCaught(t *testing.T) {
	c, id := lostOnce(t)
	for deaths := 0; c.describe(id).Status != paused; deaths++ {
		want(t, "too many deaths", deaths > 10, false)
		c.loseWith(func(h *held) {
			if h.beginProbation(); h.Probation.LengthMs < second {
				h.survive()
			}
			timedOut := retry("render", 1)
			timedOut.Step.Retry.Error = "the attempt took longer than 1s, and its code did not return when its context ended: context deadline exceeded"
			h.step("0", yielding(timedOut))
			c.pass(5)
			h = c.worker(home, shortLease).take()
			h.beginProbation()
		})
	}
}

func TestARunIsNotPausedForWorkersThatWereOnlyCutOff(t *testing.T) {
	c, id := lostOnce(t)
	for range 4 {
		var cutOff *held
		c.loseWith(func(h *held) { cutOff = h; h.beginProbation() })
		cutOff.showLife()
	}
	c.wantStatus(id, ready)
}

func TestARunThatKeepsStallingItsWorkersIsPausedInTheEnd(t *testing.T) {
	c, id := lostOnce(t)
	for losses := 1; c.describe(id).Status != paused; losses++ {
		want(t, "it has stalled too many", losses > 16, false)
		var stalled *held
		c.loseWith(func(h *held) { stalled = h; h.beginProbation() })
		stalled.showLife()
	}
}

func TestALateHandBackExcusesNoCrash(t *testing.T) {
	c, id := lostOnce(t)
	for range 4 {
		var stalled *held
		c.loseWith(func(h *held) { stalled = h; h.beginProbation() })
		stalled.handBack()
	}
	c.wantStatus(id, paused)
}

func (h *held) showLife() { h.c.do(&api.Probation{Hold: h.Hold, Stage: new(api.Probation_Begin)}) }
