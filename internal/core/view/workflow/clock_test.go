package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

const day = 24 * 60 * minute

// The SDKs go on with the event's deadline, which is a day away. The wait must end when the first one would have.
func TestAWaitKeepsItsTimeoutPastSignalsThatAreSetAsideWhileClocksDisagree(t *testing.T) {
	for name, jump := range map[string]int64{"the later clock was fast": 0, "the earlier clock was slow": day} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			c.send(keyed(h.id(), "bad"))
			c.send(keyed(h.id(), "worse"))
			c.at.Ceiling = c.at.Now + day
			deadline := h.step("0", signalOr("s", minute)).Event.DeadlineMs
			again := func(at string) {
				wait := signalOr("s", 0)
				wait.Step.Wait.ForMs, wait.Step.Wait.UntilMs = nil, &deadline
				h.step(at, wait)
			}
			h.step("1", setAside())
			again("2")
			h.step("3", setAside())
			again("4")
			c.at.Now, c.at.Ceiling = c.at.Now+jump, 0
			c.pass(minute)
			want(t, "it has ended early", h.await("4").GetStep().Event != nil, false)
			c.pass(1)
			want(t, "its end", h.await("4").GetStep().GetEvent().GetFailure().GetKind(), api.Failure_KIND_TIMEOUT)
		})
	}
}

func TestARunIsToldTheTimeOnlyWhileTheClocksAgree(t *testing.T) {
	c, _, h := story(t)
	now := func() *api.StepOutcome {
		return h.step("0", &api.Command{Step: &api.Step{Name: "now", Kind: api.StepKind_STEP_KIND_VALUE}})
	}
	c.at.Ceiling = c.at.Now + day
	want(t, "it must ask again", now().TooEarly, true)
	c.at.Now += day
	want(t, "the time", now().Event.TimeMs, dawn+day)
}

func TestAScheduleThatIsSetWhileClocksDisagreeCountsFromTheTrueTime(t *testing.T) {
	for name, test := range map[string]struct {
		cron  string
		jump  int64
		first string
	}{
		"the later clock was fast":    {"*/10 * * * *", 0, "2027-01-04T00:10:00Z"},
		"the earlier clock was slow":  {"*/10 * * * *", day, "2027-01-05T00:10:00Z"},
		"an interval, and a slow one": {"@every 10m", day, "2027-01-05T00:10:00Z"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w, schedule := c.worker(home, longLease), in(home, "report")
			c.at.Ceiling = c.at.Now + day
			for range 2 { // Setting it again changes nothing.
				c.do(&api.Schedule{Name: schedule, Cron: test.cron, Workflow: flow})
				c.at.Ceiling += minute
				c.pass(minute)
			}
			c.at.Now, c.at.Ceiling = c.at.Now+test.jump, 0
			c.pass(8*minute - 1)
			w.findsNothing()
			c.pass(1)
			want(t, "the first run", w.take().id(), schedule+"@"+test.first)
		})
	}
}

// Its time has come by the earlier clock, and by the later one that time was over before the schedule was set.
func TestANewScheduleWaitsUntilTheClocksAgree(t *testing.T) {
	c := newCluster(t)
	w, schedule := c.worker(home, longLease), in(home, "report")
	c.at.Ceiling = c.at.Now + day
	c.do(&api.Schedule{Name: schedule, Cron: "*/10 * * * *", Workflow: flow})
	c.at.Ceiling += 11 * minute
	c.pass(11 * minute)
	w.findsNothing()
	c.at.Ceiling = 0
	c.pass(minute)
	want(t, "the run that was put off", w.take().id(), schedule+"@2027-01-04T00:10:00Z")
}

func TestSchedulesThatWouldShareRunIDsOrHaveNoIntervalAreRefused(t *testing.T) {
	c := newCluster(t)
	set := func(name, cron string) *api.Reply {
		return c.tryEffect(&api.Schedule{Name: name, Cron: cron, Workflow: flow})
	}
	c.refused(set("x", "@every -1h"), api.Code_CODE_INVALID)
	c.refused(set("x", "@every 0s"), api.Code_CODE_INVALID)
	for _, names := range [][2]string{{"x", "{x}"}, {"{y}", "y"}} {
		c.ok(set(names[0], "@hourly"))
		c.refused(set(names[1], "@hourly"), api.Code_CODE_ALREADY_EXISTS)
		c.ok(set(names[0], ""))
		c.ok(set(names[1], "@hourly"))
	}
}

func signalUntil(deadline int64) *api.Command {
	wait := signalOr("s", 0)
	wait.Step.Wait.ForMs, wait.Step.Wait.UntilMs = nil, &deadline
	return wait
}

// Two clocks are a day apart when the signal comes, and the deadline lies between them.
func TestASignalWinsOnlyIfItCameBeforeTheTrueDeadline(t *testing.T) {
	for name, jump := range map[string]int64{"the later clock was fast": 0, "the earlier clock was slow": day} {
		for _, order := range []string{"wait, signal, agree", "signal, wait, agree", "signal, agree, wait"} {
			for _, disagreeFor := range []int64{minute, 20 * minute} {
				t.Run(fmt.Sprint(name, ": ", order, " after ", disagreeFor), func(t *testing.T) {
					c, _, h := story(t)
					wait, waits := signalUntil(c.at.Now+10*minute), false
					c.at.Ceiling = c.at.Now + day
					for what := range strings.SplitSeq(order, ", ") {
						switch what {
						case "wait":
							h.step("0", wait)
							waits = true
						case "signal":
							c.send(keyed(h.id(), "first"))
							c.send(keyed(h.id(), "second"))
						case "agree":
							c.at.Ceiling += disagreeFor
							c.pass(disagreeFor)
							want(t, "it has guessed", waits && h.await("0").GetStep().Event != nil, false)
							c.at.Now, c.at.Ceiling = c.at.Now+jump, 0
							c.pass(5000)
						}
					}
					event := h.await("0").GetStep().GetEvent()
					if timedOut := event.GetFailure().GetKind() == api.Failure_KIND_TIMEOUT; timedOut != (jump > 0) || !timedOut && event.GetSignalKey() != "first" {
						t.Fatalf("the wait has ended with %v", event)
					}
				})
			}
		}
	}
}

func TestASignalThatIsInTimeByEveryClockWinsAtOnce(t *testing.T) {
	c, _, h := story(t)
	deadline := c.at.Now + 2*day
	c.at.Ceiling = c.at.Now + day
	c.send(keyed(h.id(), "first"))
	want(t, "the signal that was waiting", h.step("0", signalUntil(deadline)).GetEvent().GetSignalKey(), "first")
	h.step("1", signalUntil(deadline))
	c.send(keyed(h.id(), "second"))
	want(t, "the signal that was awaited", h.await("1").GetStep().GetEvent().GetSignalKey(), "second")
}

// All nodes lose power during a wait, and two come back with clocks a day apart. The outage was a day long, or took no time.
func TestASignalLosesToATimeoutThatRanOutDuringAnOutage(t *testing.T) {
	for name, jump := range map[string]int64{"the later clock was fast": 0, "the earlier clock was slow": day} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			wait := signalUntil(0)
			wait.Step.Wait.UntilMs, wait.Step.Wait.ForMs = nil, new(10*minute)
			h.step("0", wait)
			c.term++
			c.at.Ceiling = c.at.Now + day
			c.send(keyed(h.id(), "first"))
			want(t, "it has guessed", h.await("0").GetStep().Event != nil, false)
			want(t, "its description says why", strings.Contains(c.describe(h.id()).Failure.GetMessage(), "clocks"), true)
			c.at.Now, c.at.Ceiling = c.at.Now+jump, 0
			c.pass(5000)
			event := h.await("0").GetStep().GetEvent()
			if timedOut := event.GetFailure().GetKind() == api.Failure_KIND_TIMEOUT; timedOut != (jump > 0) || !timedOut && event.GetSignalKey() != "first" {
				t.Fatalf("the wait has ended with %v", event)
			}
		})
	}
}

func TestARunThatWaitsToBeToldTheTimeSaysSo(t *testing.T) {
	c, _, h := story(t)
	now := func() { h.step("0", &api.Command{Step: &api.Step{Name: "now", Kind: api.StepKind_STEP_KIND_VALUE}}) }
	says := func() bool { return strings.Contains(c.describe(h.id()).Failure.GetMessage(), "to be told the time") }
	c.at.Ceiling = c.at.Now + day
	now()
	want(t, "while it waits", says(), true)
	c.partitions[home].machine = view.New(c.partitions[home].store)
	want(t, "in views that have applied no entry, as after a leader's rows", says(), true)
	c.at.Ceiling = 0
	now()
	c.at.Ceiling = c.at.Now + day
	c.pass(1)
	c.send(keyed(h.id(), "first"))
	want(t, "after it has been told", says(), false)
}

func TestAForkKeepsATimeoutPastASignalThatWasSetAsideWhileClocksDisagreed(t *testing.T) {
	for _, action := range []api.Control_Action{pause, terminate} {
		t.Run(action.String(), func(t *testing.T) {
			c, w, h := story(t)
			c.send(keyed(h.id(), "bad"))
			c.at.Ceiling = c.at.Now + day
			deadline := h.step("0", signalOr("s", minute)).Event.DeadlineMs
			h.step("1", setAside())
			h.step("2", signalUntil(deadline))
			c.at.Ceiling = 0
			if action == terminate { // This source has gone on past the wait.
				c.send(keyed(h.id(), "good"))
				h.step("3", call("ship", ""))
			}
			c.control(h.id(), action)
			c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 2})
			fork := w.take()
			fork.step("2", signalUntil(deadline))
			c.pass(minute)
			want(t, "it has ended early", fork.await("2").GetStep().Event != nil, false)
			c.pass(1)
			want(t, "its end", fork.await("2").GetStep().GetEvent().GetFailure().GetKind(), api.Failure_KIND_TIMEOUT)
		})
	}
}

// The steady clock misses a second, as at an election. So counting back on it leaves open whether the signal was in time.
func TestASignalJustBeforeItsDeadlineWinsOnceAClockProvesFast(t *testing.T) {
	c, _, h := story(t)
	h.step("0", signalUntil(c.at.Now+300))
	c.at.Ceiling = c.at.Now + day
	c.send(keyed(h.id(), "first"))
	c.at.Now += 1000
	c.pass(1)
	c.at.Ceiling = 0
	c.at.Now += 1000
	c.pass(5000)
	want(t, "the signal that ended the wait", h.await("0").GetStep().GetEvent().GetSignalKey(), "first")
}
