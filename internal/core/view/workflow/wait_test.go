package workflow_test

import (
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/workflow"
)

func TestATimerNeverFiresEarly(t *testing.T) {
	c, w, h := story(t)
	h.step("0", yielding(sleep(second)))
	c.pass(second)
	w.findsNothing()
	c.pass(1)
	want(t, "history", show(w.take().History...), "0:sleep!timeout")
}

// Two clocks are an hour apart, and the earlier is believed. Whichever proves wrong, the timer takes its time.
func TestATimerSetWhileTheTimeIsInDoubt(t *testing.T) {
	const hour = 60 * minute
	for name, test := range map[string]struct{ jump, pass int64 }{
		"the later clock was fast":                  {0, second},
		"the earlier clock was slow":                {hour, second},
		"it was slow, and an outage went uncounted": {hour + second, 0},
	} {
		for _, timer := range []string{"sleep", "retry", "start", "panic"} {
			t.Run(name+"/"+timer, func(t *testing.T) {
				c, w, h := story(t)
				c.at.Ceiling = c.at.Now + hour
				switch timer {
				case "sleep":
					h.step("0", yielding(sleep(second)))
				case "retry":
					h.step("0", yielding(retry("charge", second)))
				case "start":
					c.do(&api.Start{RunId: in(home, "later"), Workflow: flow, DelayMs: second})
				case "panic":
					c.do(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Blocked{Blocked: &api.Failure{Message: "oops"}}})
				}
				c.at.Now += test.jump
				c.pass(0)
				c.pass(test.pass)
				w.findsNothing()
				c.pass(1)
				if history := show(w.take().History...); timer == "sleep" {
					want(t, "history", history, "0:sleep!timeout")
				}
			})
		}
	}
}

func TestStampsDecideBetweenSignalAndTimer(t *testing.T) {
	deadline := dawn + minute
	until := func() *api.Command { return wait("s", &api.Wait{Signal: "s", UntilMs: &deadline}) }
	for name, test := range map[string]struct {
		waitFirst bool
		signalAt  int64
		history   string
	}{
		"just in time":                        {true, minute - 1, "0:s=x 1:s!timeout"},
		"late, before the agenda has fired":   {true, minute, "0:s!timeout 1:s=x"},
		"in time, for a wait that opens late": {false, minute - 1, "0:s=x 1:s!timeout"},
		"late, for a wait that opens later":   {false, minute, "0:s!timeout 1:s=x"},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			if test.waitFirst {
				h.step("0", until())
			}
			c.advance(test.signalAt)
			c.signal(h.id(), "s", "x")
			c.pass(minute)
			h.step("0", until())
			h.step("1", signalOr("s", 0))
			c.pass(1)
			c.wantHistory(h.id(), test.history)
		})
	}
}

func TestAWaitSentAgainKeepsItsDeadline(t *testing.T) {
	c, _, h := story(t)
	h.step("0", sleep(minute))
	c.pass(minute)
	want(t, "yielded", h.step("0", yielding(sleep(minute))).Yielded, true)
	c.pass(1)
	c.wantStatus(h.id(), ready)
}

func TestEarlySignalsAreKeptInOrderAndOnce(t *testing.T) {
	c := newCluster(t)
	id := in(home, "b1")
	send := func(name, key string) bool {
		return c.do(&api.Signal{RunId: id, Name: name, Key: key, Payload: []byte(key), BeforeStart: true}).GetSignal().Accepted
	}
	c.refused(c.tryEffect(&api.Signal{RunId: id, Name: "s"}), api.Code_CODE_NOT_FOUND)
	want(t, "accepted", send("s", "a") && send("other", "o") && send("s", "b"), true)
	want(t, "a duplicate before the start", send("s", "a"), false)
	c.refused(c.ask(&api.DescribeRun{RunId: id}), api.Code_CODE_NOT_FOUND)

	w := c.worker(home, longLease)
	h := w.begin("b1")
	want(t, "yielded", h.step("0", yielding(signalOr("s", minute))).Yielded, false)
	c.wantHistory(id, "0:s=a")
	h.continueAsNew("")
	want(t, "a duplicate of a signal that was read", send("s", "a"), false)
	h = w.take()
	want(t, "after continuing as new", show(h.step("0", signalOr("s", minute)).Event), "0:s=b")
	h.finish("")
	c.refused(c.tryEffect(&api.Signal{RunId: id, Name: "s", Key: "c", BeforeStart: true}), api.Code_CODE_RUN_ENDED)
	c.pass(retention + 1)
	c.wantNoRows()
}

func TestSignalsForARunThatNeverStartsAreRemoved(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Signal{RunId: in(home, "never"), Name: "s", Key: "k", BeforeStart: true})
	c.do(&api.Signal{RunId: in(home, "late"), Name: "s", Payload: []byte("x"), BeforeStart: true})
	c.pass(retention)
	h := c.worker(home, longLease).begin("late")
	c.pass(minute)
	want(t, "kept until the start", show(h.step("0", signalOr("s", minute)).Event), "0:s=x")
	h.finish("")
	c.pass(retention + 1)
	c.wantNoRows()
}

func TestUnreadSignalsAreBounded(t *testing.T) {
	c, w, many := story(t)
	for range api.MaxUnreadSignals {
		c.signal(many.id(), "s", "")
	}
	last := &api.Signal{RunId: many.id(), Name: "s", Key: "k"}
	c.refused(c.tryEffect(last), api.Code_CODE_TOO_LARGE)
	many.step("0", signalOr("s", minute))
	want(t, "accepted once there is room", c.do(last).GetSignal().Accepted, true)

	large := w.begin("large")
	for range api.MaxUnreadSignalBytes / api.MaxValueBytes {
		c.signal(large.id(), "s", strings.Repeat("x", api.MaxValueBytes))
	}
	c.refused(c.tryEffect(&api.Signal{RunId: large.id(), Name: "s", Payload: []byte("x")}), api.Code_CODE_TOO_LARGE)
}

func TestARunRemembersItsLatestSignalKeys(t *testing.T) {
	c, w, h := story(t)
	send := func(i int) bool {
		return c.do(&api.Signal{RunId: h.id(), Name: "s", Key: strconv.Itoa(i)}).GetSignal().Accepted
	}
	const sent, perGeneration = api.SignalKeysKept + 500, 1000
	for i := range sent {
		h.step(strconv.Itoa(i%perGeneration), signalOr("s", minute))
		want(t, "accepted", send(i), true)
		if (i+1)%perGeneration == 0 {
			h.continueAsNew("")
			h = w.take()
		}
	}
	day := api.DefaultSettings().IdempotencyRetentionMs
	want(t, "the first key", send(0), false)
	c.pass(day)
	want(t, "the first key at the end of the retention", send(0), false)
	c.pass(1)
	want(t, "the oldest key that is promised at any age", send(sent-api.SignalKeysKept), false)
	want(t, "the first key after the retention", send(0), true)
	want(t, "old keys left", c.rows(workflow.OldSignalKeys, workflow.OldSignalKeys+1), 0)
}

// One signal stays unread, so its mailbox outlasts a great many others.
func TestAnUnreadSignalIsADuplicateHoweverManyHavePassedIt(t *testing.T) {
	c, w, h := story(t)
	unread := &api.Signal{RunId: h.id(), Name: "rare", Key: "k"}
	c.send(unread)
	const perGeneration = 1000
	for i := range api.SignalKeysKept + 500 {
		c.send(keyed(h.id(), strconv.Itoa(i)))
		h.read(strconv.Itoa(i % perGeneration))
		if (i+1)%perGeneration == 0 {
			h.continueAsNew("")
			h = w.take()
		}
	}
	want(t, "a repeat", c.send(unread), "duplicate")
	c.control(h.id(), terminate)
	want(t, "a repeat once it is undelivered", c.send(unread), "run_ended")
}

func TestARetryIsADurableTimer(t *testing.T) {
	c, w, h := story(t)
	h.step("0", retry("charge", second))
	reply, topic := c.query(&api.AwaitStep{Hold: h.Hold, Place: place("0")})
	want(t, "retry now", reply.GetStep().RetryNow, false)
	c.pass(second + 1)
	want(t, "woken", c.wasWoken(topic), true)
	want(t, "retry now", h.await("0").GetStep().RetryNow, true)

	h.step("0", yielding(retry("charge", minute)))
	open := c.describe(h.id()).OpenSteps[0]
	want(t, "next attempt", open.WakeAtMs, c.at.After(minute))
	want(t, "last error", open.LastError, "503")
	w.findsNothing()
	c.pass(minute + 1)
	h = w.take()
	want(t, "attempts", h.OpenSteps[0].Attempts, 2)
	want(t, "wake at", h.OpenSteps[0].WakeAtMs, 0)
	h.step("0", call("charge", "paid"))
	want(t, "open steps", len(c.describe(h.id()).OpenSteps), 0)
}

func TestNewsThatAWorkerHasNotSeenIsNotLost(t *testing.T) {
	c, w, h := story(t)
	h.step("0.0/0", signalOr("a", minute))
	seen := h.step("0.1/0", signalOr("b", minute)).News
	c.signal(h.id(), "a", "")
	h.yield(seen)
	h = w.take()
	h.yield(h.News)
	w.findsNothing()

	c.signal(h.id(), "b", "")
	h = w.take()
	h.step("0.0/1", signalOr("a", minute))
	c.signal(h.id(), "a", "")
	h.step("0.1/1", yielding(signalOr("b", minute)))
	c.wantStatus(h.id(), ready)
}

func TestAWaitThatEndsAsItsWorkerLetsGoIsTheNextHoldersToTrace(t *testing.T) {
	c, w, h := story(t)
	h.step("0", call("charge", ""))
	wait := signalOr("a", minute)
	wait.Trace = &api.Trace{Traceparent: "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}
	seen := h.step("1", wait).News
	c.signal(h.id(), "a", "")
	h.yield(seen)
	want(t, "events that were seen", w.take().Seen, 1)
}
