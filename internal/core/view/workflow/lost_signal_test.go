package workflow_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func (c *cluster) lettersAtHome() []*api.Job {
	return c.ok(c.ask(&api.ListDead{Queue: api.UndeliveredQueue, Limit: 10})).GetListDead().Jobs
}

func TestALoserGivesBackOnlyTheSignalsThatItHasNotActedOn(t *testing.T) {
	c, _, h := story(t)
	for _, payload := range []string{"used", "first", "doubtful", "second"} {
		c.signal(h.id(), "s", payload)
	}
	h.step("0.0/0", signalOr("s", minute))
	h.step("0.0/1", call("act", ""))
	h.step("0.0/2", signalOr("s", minute))
	h.step("0.1/0", signalOr("s", minute))
	h.step("0.2/0", win())
	h.step("0.0/3", win())
	h.step("0.1/1", canceledCall())
	h.step("0.1/2", win())
	h.step("0", join())
	want(t, "the next waits", show(h.step("1", signalOr("s", minute)).Event, h.step("2", signalOr("s", minute)).Event), "1:s=first 2:s=second")
	want(t, "the one in doubt", string(c.lettersAtHome()[0].Payload), "doubtful")
}

func TestALoserKeepsTheSignalsAfterWhichItWaitedAgainInTime(t *testing.T) {
	for late, next := range map[bool]string{false: "1:beat=new", true: "1:beat=second"} {
		c, _, h := anotherStory(t)
		c.signal(h.id(), "beat", "first")
		c.signal(h.id(), "beat", "second")
		h.step("0.0/0", signalOr("done", minute))
		h.step("0.1/0", signalOr("beat", minute))
		h.step("0.1/1", signalOr("beat", minute))
		if c.pass(second); late { // The worker comes only once both waits have ended.
			c.signal(h.id(), "done", "")
			c.pass(second)
		}
		h.step("0.1/2", signalOr("beat", minute))
		if c.pass(second); !late {
			c.signal(h.id(), "done", "")
		}
		h.step("0.0/1", win())
		h.step("0.1/3", win())
		h.step("0", join())
		c.signal(h.id(), "beat", "new")
		want(t, "the next wait", show(h.step("1", signalOr("beat", minute)).Event), next)
	}
}

func TestASignalsKeyIsRefusedForAnotherPayload(t *testing.T) {
	c, _, h := story(t)
	send := func(key, payload, digest string) *api.Reply {
		return c.tryEffect(&api.Signal{RunId: h.id(), Name: "s", Key: key, Payload: []byte(payload), PayloadDigest: []byte(digest)})
	}
	send("plain", "100", "")
	send("digest", "\xffKeelson a", "100")
	send("sealed", "\xffKeelson a", "")
	for _, at := range []string{"0", "1", "2", "3"} {
		for _, repeat := range []*api.Reply{send("plain", "100", ""), send("digest", "\xffKeelson b", "100"),
			send("digest", "\xffKeelson b", ""), send("sealed", "\xffKeelson b", ""), send("plain", "\xffKeelson b", "100")} {
			want(t, "a repeat is accepted", c.ok(repeat).Results[0].GetSignal().Accepted, false)
		}
		c.refused(send("plain", "250", ""), api.Code_CODE_IDEMPOTENCY_MISMATCH)
		c.refused(send("digest", "\xffKeelson b", "250"), api.Code_CODE_IDEMPOTENCY_MISMATCH)
		h.step(at, signalOr("s", minute))
	}
}

func TestARepeatOfASignalMayOrderItsFieldsOtherwise(t *testing.T) {
	c, _, h := story(t)
	send := func(payload string) *api.Reply {
		return c.tryEffect(&api.Signal{RunId: h.id(), Name: "s", Key: "k", Payload: []byte(payload)})
	}
	c.ok(send(`{"a":[1,2],"b":{"x":"\", }","y":{}}}`))
	want(t, "the repeat is accepted", c.ok(send(`{"b": {"y": { }, "x": "\", }"}, "a": [1, 2]}`)).Results[0].GetSignal().Accepted, false)
	for _, other := range []string{
		`{"a":[2,1],"b":{"x":"\", }","y":{}}}`, `{"a":[12],"b":{"x":"\", }","y":{}}}`, `{"a":[1,2],"b":{"x":"\",}","y":{}}}`,
		`{"a":[1,2],"b":{"y":"\", }","x":{}}}`, `{"a":[1,2],"b":{"x":"\", }"},"y":{}}`, `{"a":[1,2]}}`,
	} {
		c.refused(send(other), api.Code_CODE_IDEMPOTENCY_MISMATCH)
	}
}

func TestAFailedCompensationOutlastsItsRun(t *testing.T) {
	for _, inStep := range []bool{true, false} {
		c, _, h := anotherStory(t)
		if cmd := compensating(call("refund", "")); inStep {
			cmd.Step.Failure = &api.Failure{Message: "declined"}
			h.step("0", cmd)
		}
		c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "boom\ncompensation: declined"}}})
		c.pass(2 * retention)
		want(t, "letters", len(c.lettersAtHome()), 1)
		want(t, "the reason", c.lettersAtHome()[0].Undelivered.Reason, api.Undelivered_REASON_COMPENSATION_FAILED)
	}
}

func TestAnUpdateIsKnownAfterItsRunsRetention(t *testing.T) {
	c, _, h := story(t)
	c.retainApart(second, retention)
	ask := &api.Signal{RunId: h.id(), Name: "bid", UpdateId: "u"}
	c.do(ask)
	h.step("0", signalOr("bid", minute))
	h.step("1", sending(commit("award"), &api.AnswerUpdate{Name: "bid", UpdateId: "u"}))
	h.finish("")
	c.pass(10 * minute)
	c.refused(c.ask(&api.DescribeRun{RunId: h.id()}), api.Code_CODE_NOT_FOUND)
	want(t, "the repeat is accepted", c.ok(c.tryEffect(ask)).Results[0].GetSignal().Accepted, false)
	ask.Payload = []byte("another")
	c.refused(c.tryEffect(ask), api.Code_CODE_IDEMPOTENCY_MISMATCH)
}

// letters shows the undelivered messages, as in "unread:100 in_doubt:250".
func (c *cluster) letters() string {
	var words []string
	for _, job := range c.lettersAtHome() {
		words = append(words, strings.ToLower(strings.TrimPrefix(job.Undelivered.Reason.String(), "REASON_"))+":"+string(job.Payload))
	}
	return strings.Join(words, " ")
}

func (c *cluster) pay(id, key string) (accepted bool) {
	return c.do(&api.Signal{RunId: id, Name: "pay", Key: key, Payload: []byte("100")}).GetSignal().Accepted
}

// Format 12 lists no signal of a loop of waits.
func TestALoserThatWaitedAgainListsItsSignal(t *testing.T) {
	for _, tc := range []struct{ key, next, inFormat12 string }{{"k", "pay", ""}, {"k", "approve", "in_doubt:100"}, {"", "pay", ""}} {
		for format, letters := range map[uint32]string{12: tc.inFormat12, 13: "in_doubt:100"} {
			c, _, h := anotherStory(t)
			c.at.Format = format
			c.pay(h.id(), tc.key)
			h.step("0.0/0", signalOr("pay", minute))
			h.step("0.0/1", signalOr(tc.next, minute))
			c.pass(second)
			h.step("0.1/0", win())
			h.step("0.0/2", win())
			h.step("0", join())
			want(t, "letters", c.letters(), letters)
			want(t, "a repeat is accepted", c.pay(h.id(), tc.key), tc.key == "")
		}
	}
}

func TestAForkTakesTheSignalThatALoserHasNotActedOn(t *testing.T) {
	c, _, h := story(t)
	fork := in(home, "fork")
	c.pay(h.id(), "used")
	c.pay(h.id(), "unused")
	h.step("0.0/0", signalOr("pay", minute))
	h.step("0.0/1", call("book", ""))
	h.step("0.0/2", signalOr("pay", minute))
	h.step("0.1/0", win())
	h.step("0.0/3", win())
	h.step("0", join())
	c.control(h.id(), terminate)
	c.do(&api.Fork{RunId: h.id(), NewRunId: fork, FromStep: 1})
	want(t, "the used one is accepted", c.pay(fork, "used"), false)
	want(t, "the other is", c.pay(fork, "unused"), true)
}

func TestATerminateListsALosersSignalOnce(t *testing.T) {
	for joined, letters := range map[bool]string{false: "in_doubt:100", true: "unread:100"} {
		c, _, h := anotherStory(t)
		c.pay(h.id(), "k")
		h.step("0.0/0", signalOr("pay", minute))
		h.step("0.1/0", win())
		h.step("0.0/1", commit("book"))
		if h.step("0.0/2", win()); joined {
			h.step("0", join())
		}
		c.control(h.id(), terminate)
		c.pass(second)
		want(t, "letters", c.letters(), letters)
	}
}

func TestALoserGivesBackItsUpdate(t *testing.T) {
	for _, then := range []string{"waits", "answers", "answers elsewhere", "ends"} {
		c, _, h := anotherStory(t)
		c.do(&api.Signal{RunId: h.id(), Name: "bid", UpdateId: "u", Payload: []byte("7")})
		h.step("0.0/0", signalOr("bid", minute))
		h.step("0.1/0", win())
		h.step("0.0/1", win())
		h.step("0", join())
		switch answer := (&api.AnswerUpdate{Name: "bid", UpdateId: "u"}); then {
		case "waits":
			want(t, "the next wait", show(h.step("1", signalOr("bid", minute)).Event), "1:bid=7")
			h.step("2", sending(commit("award"), answer))
		case "answers":
			h.step("1", sending(commit("award"), answer))
			want(t, "the next wait", show(h.step("2", signalOr("bid", minute)).Event), "nothing")
		case "answers elsewhere":
			h.step("1", sending(commit("award", add(in(site, "loads"))), answer))
		}
		h.finish("")
		c.pass(second)
		c.settle()
		outcome := c.ok(c.ask(&api.AwaitUpdate{RunId: h.id(), Name: "bid", UpdateId: "u"})).GetUpdate()
		want(t, then+": it is answered", outcome.Status == api.UpdateOutcome_STATUS_ANSWERED, then != "ends")
		want(t, then+": its outcome is unknown", outcome.Error.GetOutcomeUnknown(), then == "ends")
	}
}

func declinedRefund() *api.Command {
	cmd := compensating(call("refund", ""))
	cmd.Step.Failure = &api.Failure{Message: "declined"}
	return cmd
}

func TestACompensationWhoseCodeHandlesAFailureIsNotListed(t *testing.T) {
	c, _, h := story(t)
	h.step("0", declinedRefund())
	h.step("1", compensating(call("transfer", "")))
	h.fail()
	want(t, "letters", c.letters(), "")
}

func TestAFailedCompensationIsListedIfTheRunsEndCannotTellOfIt(t *testing.T) {
	for name, tell := range map[string]func(*held){
		"terminated": func(h *held) {
			h.step("0", declinedRefund())
			h.c.control(h.id(), terminate)
		},
		"a loser's": func(h *held) {
			h.step("0.0/0", win())
			h.step("0.1/0", win())
			h.step("0.1/1", declinedRefund())
			h.step("0.1/2", compensating(call("release", "")))
			h.step("0", join())
			h.continueAsNew("next")
		},
		"after a long error": func(h *held) {
			h.step("0", declinedRefund())
			h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: largest[:api.MaxTextBytes]}}})
		},
		"under a codec": func(h *held) {
			h.step("0", declinedRefund())
			h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "keelson.encoded:AAAA"}}})
		},
	} {
		c, _, h := anotherStory(t)
		tell(h)
		want(t, name, c.letters(), "in_doubt:order")
	}
}

func TestCompensationsThatAContinueDroppedAreListedIfTheRunFails(t *testing.T) {
	for _, tc := range []struct{ dropped, fails bool }{{true, true}, {true, false}, {false, true}} {
		c, w, h := anotherStory(t)
		c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("second")}, HasCompensations: tc.dropped})
		w.take().continueAsNew("third")
		if h = w.take(); tc.fails {
			h.fail()
		} else {
			h.finish("")
		}
		want(t, "they are listed", c.letters() == "compensation_failed:third", tc.dropped && tc.fails)
	}
}

func TestSignalsThatAreGivenBackKeepTheirTurns(t *testing.T) {
	c, _, h := story(t)
	h.step("0.0/0", signalOr("approve", minute))
	c.signal(h.id(), "approve", "first")
	c.signal(h.id(), "approve", "second")
	h.step("0.1/0", signalOr("approve", minute))
	c.signal(h.id(), "reject", "third")
	for _, at := range []string{"0.2/0", "0.0/1", "0.1/1"} {
		h.step(at, win())
	}
	h.step("0", join())
	either := func(at string) *api.Event {
		return h.step(at, wait("s", &api.Wait{Sources: []*api.Source{{Signal: "reject"}, {Signal: "approve"}}})).Event
	}
	want(t, "the next waits", show(either("1"), either("2"), either("3")), "1:s=first 2:s=second 3:s=third")
}

func TestASignalThatIsGivenBackKeepsItsStartAndStartsOneRun(t *testing.T) {
	c, w, h := story(t)
	c.send(withStart(h.id(), "item"))
	for _, letters := range []string{"", "unread:item"} {
		h.read("0.0/0")
		h.step("0.1/0", win())
		h.step("0.0/1", win())
		h.step("0", join())
		h.finish("")
		if want(t, "letters", c.letters(), letters); letters == "" {
			h = w.take()
		}
	}
	w.findsNothing()
}

func TestARepeatIsKnownAfterACodecIsTurnedOn(t *testing.T) {
	c, _, h := story(t)
	plain, sealed, digest := []byte("100"), []byte(api.SealedPrefix+" a"), bytes.Repeat([]byte{1}, 32)
	put := func(key string, data, digest []byte) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: "k", RequestDigest: digest, Effects: effects(&api.Put{Key: in(home, key), Value: data})})
	}
	c.ok(put("paid", plain, nil))
	c.ok(put("paid", sealed, digest))
	want(t, "the value", c.value(in(home, "paid")), "100")
	c.refused(put("other", sealed, digest), api.Code_CODE_IDEMPOTENCY_MISMATCH)
	c.refused(put("paid", []byte("250"), nil), api.Code_CODE_IDEMPOTENCY_MISMATCH)
	c.refused(put("paid", []byte("250"), digest), api.Code_CODE_IDEMPOTENCY_MISMATCH)

	c.do(&api.Signal{RunId: h.id(), Name: "bid", UpdateId: "u", Payload: plain})
	repeat := &api.Signal{RunId: h.id(), Name: "bid", UpdateId: "u", Payload: sealed, PayloadDigest: digest}
	want(t, "the update's repeat is accepted", c.do(repeat).GetSignal().Accepted, false)
}

func TestALoserDoesNotGiveBackASignalThatItsCompensationMayHaveRefunded(t *testing.T) {
	c, _, h := story(t)
	c.pay(h.id(), "k")
	h.step("0.0/0", signalOr("pay", minute))
	h.step("0.1/0", win())
	h.step("0.0/1", win())
	h.step("0.0/2", compensating(call("refund", "")))
	h.step("0", join())
	want(t, "the next wait", show(h.step("1", signalOr("pay", minute)).Event), "nothing")
	want(t, "letters", c.letters(), "in_doubt:100")
}

func TestASignalThatALoopHasCollectedStartsNoSecondRun(t *testing.T) {
	c, w, h := story(t)
	c.send(withStart(h.id(), "item"))
	h.read("0.0/0")
	h.step("0.1/0", win())
	h.read("0.0/1")
	h.step("0.0/2", win())
	h.step("0", join())
	h.finish("")
	w.findsNothing()
}

func TestAnotherLosersWaitDoesNotMakeASignalAHeartbeat(t *testing.T) {
	c, _, h := story(t)
	c.at.Format = 12 // The last with that excuse.
	c.pay(h.id(), "")
	h.step("0.0/0", signalOr("pay", minute))
	h.step("0.0/1", signalOr("approve", minute))
	h.step("0.1/0", signalOr("pay", minute))
	c.pass(second)
	for _, at := range []string{"0.2/0", "0.0/2", "0.1/1"} {
		h.step(at, win())
	}
	h.step("0", join())
	want(t, "letters", c.letters(), "in_doubt:100")
}

func TestACancelListsTheSignalThatItKeptTheRunFromActingOn(t *testing.T) {
	for _, tc := range []struct {
		next      *api.Command
		completes bool
		letters   string
	}{
		{commit("book"), false, "in_doubt:100"}, {canceledCall(), false, "in_doubt:100"}, {child(in(site, "kid")), false, "in_doubt:100"},
		{commit("book"), true, ""}, {call("book", ""), false, ""}, {signalOr("pay", minute), false, ""}, {refund(), false, ""},
	} {
		c, _, h := anotherStory(t)
		c.signal(h.id(), "pay", "earlier")
		h.step("0", signalOr("pay", minute))
		h.step("1", signalOr("pay", minute))
		c.pay(h.id(), "k")
		c.control(h.id(), cancel)
		h.step("2", tc.next)
		if h.step("3", compensating(sleep(0))); tc.completes {
			h.finish("100")
		} else {
			h.fail()
		}
		want(t, "letters after "+tc.next.Step.Name, c.letters(), tc.letters)
	}
}

func TestARepeatOfAnUpdateOrABulkSignalMayOrderItsFieldsOtherwise(t *testing.T) {
	c, _, h := story(t)
	for _, send := range []func([]byte) *api.Reply{
		func(p []byte) *api.Reply {
			return c.tryEffect(&api.Signal{RunId: h.id(), Name: "s", UpdateId: "u", Payload: p})
		},
		func(p []byte) *api.Reply {
			return c.tryEffect(&api.Bulk{Id: "b", Action: api.Bulk_ACTION_SIGNAL, Filter: &api.ListRuns{Workflow: flow}, Signal: "s", Payload: p})
		},
	} {
		c.ok(send([]byte(`{"b":1,"a":2}`)))
		c.ok(send([]byte(`{"a": 2, "b": 1}`)))
		want(t, "another value is refused", send([]byte(`{"a":1,"b":2}`)).Error != nil, true)
	}
}

func TestABulkSignalThatARunRefusesIsListed(t *testing.T) {
	c, _, h := story(t)
	for c.tryEffect(&api.Signal{RunId: h.id(), Name: "s"}).Error == nil {
	}
	c.do(&api.Bulk{Id: "b", Action: api.Bulk_ACTION_SIGNAL, Filter: &api.ListRuns{Workflow: flow}, Signal: "s", Payload: []byte("news"), Rate: api.MaxRate})
	c.turns(10)
	want(t, "the action", c.bulk("b"), "completed 0+1")
	want(t, "letters", c.letters(), "failed:news")
}

func TestALosingLoopListsTheSignalThatItHasYetToActOn(t *testing.T) {
	c, _, h := story(t)
	c.signal(h.id(), "pay", "used")
	c.pay(h.id(), "")
	for i, cmd := range []*api.Command{signalOr("pay", minute), sleep(0), commit("ship"), signalOr("pay", minute), sleep(minute)} {
		h.step(fmt.Sprint("0.0/", i), cmd)
		c.pass(second)
	}
	h.step("0.1/0", win())
	h.step("0.0/5", win())
	h.step("0", join())
	want(t, "letters", c.letters(), "in_doubt:100")
}

func TestAForkRefusesACopiedKeyWithAnotherPayload(t *testing.T) {
	c, _, h := story(t)
	fork := in(home, "fork")
	c.pay(h.id(), "k")
	h.step("0", signalOr("pay", minute))
	h.finish("")
	c.do(&api.Fork{RunId: h.id(), NewRunId: fork, FromStep: 1})
	want(t, "a repeat is accepted", c.pay(fork, "k"), false)
	c.refused(c.tryEffect(&api.Signal{RunId: fork, Name: "pay", Key: "k", Payload: []byte("250")}), api.Code_CODE_IDEMPOTENCY_MISMATCH)
}

func TestAFailedCompensationIsListedIfACodecsFailureHasNoRoomForItsCause(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	w.opensCalls = true
	h, why := w.begin("run"), &api.Failure{Message: "keelson.encoded:AAAA"}
	for i := range api.MaxCauses {
		why.Causes = append(why.Causes, &api.Cause{Code: largest[:i+1]})
	}
	h.step("0", declinedRefund())
	c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: why}})
	want(t, "letters", len(c.lettersAtHome()), 1)
}

func TestAHandledFailureIsListedOnlyIfTheRunsErrorMayHaveBeenCut(t *testing.T) {
	for length, letters := range map[int]string{api.MaxTextBytes - 4: "", api.MaxTextBytes - 3: "in_doubt:order"} {
		c, _, h := anotherStory(t)
		h.step("0", declinedRefund())
		h.step("1", compensating(call("transfer", "")))
		c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: largest[:length]}}})
		want(t, "letters", c.letters(), letters)
	}
}
