package workflow_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

func TestATransactionDoesNotCommitAfterItsRepeatHasFailed(t *testing.T) {
	const key = api.OncePrefix + "{truck}/order"
	reserve := func() *api.Command {
		return &api.Command{
			Conditions: []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: key, Version: new(uint64(0))}}}},
			Effects:    effects(&api.Put{Key: key}, &api.Add{Key: "{truck}/free", Delta: -1, Min: new(int64(0))}),
		}
	}
	for _, inItsFunction := range []bool{false, true} {
		c, _, _ := anotherStory(t)
		first, repeat := reserve(), reserve()
		c.prepare(first)
		if c.pass(second); inItsFunction {
			repeat.Effects = nil
			c.ok(c.try(repeat))
		} else {
			c.refused(c.try(repeat), api.Code_CODE_OUT_OF_BOUNDS)
		}
		c.do(&api.Add{Key: "{truck}/free", Delta: 1})
		first.Id.Session = bytes.Repeat([]byte{9}, api.SessionBytes)
		c.refused(c.try(first), api.Code_CODE_CONFLICT)
		c.ok(c.try(reserve()))
	}
}

// eachKeyed tells a story of a keyed signal, and again of an update, for a live run.
func eachKeyed(t *testing.T, tell func(c *cluster, h *held, s *api.Signal)) {
	for _, s := range []*api.Signal{{Key: "k"}, {UpdateId: "u"}} {
		c, _, h := anotherStory(t)
		s.RunId, s.Name = h.id(), "accept"
		tell(c, h, s)
	}
}

func (c *cluster) startAgain(id string) {
	c.do(&api.Start{RunId: id, Workflow: flow, IfEnded: replace})
}

func (c *cluster) wantOutcome(reply *api.Reply, code api.Code, unknown bool) {
	c.t.Helper()
	if e := reply.Error; e.GetCode() != code || e.OutcomeUnknown != unknown || e.KeyUnbound != unknown {
		c.t.Fatalf("got %v, want %s with an unknown outcome: %v", reply, code.Name(), unknown)
	}
}

func (c *cluster) wantBound(s *api.Signal) {
	c.t.Helper()
	c.wantOutcome(c.tryEffect(s), api.Code_CODE_RUN_ENDED, false)
}

func startingToo(s *api.Signal) *api.Signal {
	s = proto.CloneOf(s)
	s.Start = &api.Start{Workflow: flow}
	return s
}

func TestRunEndedBindsAKeyForAsLongAsIdempotencyKeysAreKept(t *testing.T) {
	eachKeyed(t, func(c *cluster, h *held, s *api.Signal) {
		c.retainApart(minute, 60*minute)
		c.pass(second)
		h.finish("")
		c.wantBound(s)
		c.pass(2 * minute)
		c.refused(c.ask(&api.DescribeRun{RunId: h.id()}), api.Code_CODE_NOT_FOUND)
		c.wantBound(s)
		c.startAgain(h.id())
		c.pass(57 * minute)
		c.wantBound(s)
		other := proto.CloneOf(s)
		other.Name = "decline"
		want(t, "the key is free for another name", c.do(other).GetSignal().Accepted, true)
		c.pass(2 * minute)
		want(t, "bound keys", c.boundKeys(), 0)
		want(t, "it is accepted after the retention", c.do(s).GetSignal().Accepted, true)
	})
}

func TestAStartOverrulesABoundKeyAndMakesItsCopiesDuplicates(t *testing.T) {
	eachKeyed(t, func(c *cluster, h *held, s *api.Signal) {
		h.finish("")
		c.wantBound(s)
		want(t, "with a start, it starts a run", c.do(startingToo(s)).GetSignal().Started, true)
		want(t, "a late copy is accepted", c.do(s).GetSignal().Accepted, false)
		want(t, "bound keys", c.boundKeys(), 0)
	})
}

func TestATransactionBindsOnlyTheKeyThatWasTooLate(t *testing.T) {
	c, w, h := anotherStory(t)
	inTime, late := &api.Signal{RunId: w.begin("live").id(), Name: "s", Key: "k"}, &api.Signal{RunId: h.id(), Name: "s", Key: "k"}
	h.finish("")
	c.wantOutcome(c.try(&api.Command{Effects: effects(inTime, late)}), api.Code_CODE_RUN_ENDED, false)
	c.startAgain(h.id())
	c.wantBound(late)
	want(t, "the other is accepted", c.do(inTime).GetSignal().Accepted, true)
}

func TestAStepsRefusalBindsTheKeyAndAStepOrAnOutboxKeepsToThat(t *testing.T) {
	for _, p := range []int{home, site} {
		c, _, h := anotherStory(t)
		s := &api.Signal{RunId: in(p, "other"), Name: "s", Key: "k", Payload: []byte("late")}
		refusal := func() *api.Error {
			if reply := h.try("0", commit("tell", s)); reply.Error != nil {
				return reply.Error
			}
			c.settle()
			return h.await("0").GetStep().GetRefusal()
		}
		wantRefusal := func(code api.Code) { t.Helper(); c.wantOutcome(&api.Reply{Error: refusal()}, code, false) }
		wantRefusal(api.Code_CODE_NOT_FOUND)
		c.startAgain(s.RunId)
		c.control(s.RunId, terminate)
		wantRefusal(api.Code_CODE_RUN_ENDED)
		c.startAgain(s.RunId)
		c.wantBound(s)
		wantRefusal(api.Code_CODE_RUN_ENDED)
		h.step("0", sending(commit("tell"), s))
		c.settle()
		want(t, "letters", len(c.undelivered()), 1)
	}
}

func TestACopyOfAnUpdateThatDidNotDecodeGetsThatOutcome(t *testing.T) {
	c, _, h := anotherStory(t)
	s := &api.Signal{RunId: h.id(), Name: "s", UpdateId: "u", Payload: []byte("bad")}
	c.do(s)
	h.step("0", signalOr("s", minute))
	h.step("1", setAside())
	want(t, "a copy is accepted", c.do(s).GetSignal().Accepted, false)
	want(t, "its outcome", c.ask(&api.AwaitUpdate{RunId: h.id(), Name: "s", UpdateId: "u"}).GetUpdate().Error.GetCode(), api.Code_CODE_INVALID)
	s.Payload = []byte("7")
	want(t, "a mended one is accepted", c.do(s).GetSignal().Accepted, true)
}

func TestAnUpdateThatItsRunNeverReadIsBound(t *testing.T) {
	for _, hadStart := range []bool{false, true} {
		c, _, h := anotherStory(t)
		plain := &api.Signal{RunId: h.id(), Name: "accept", UpdateId: "u"}
		if hadStart {
			c.do(startingToo(plain))
		} else {
			c.do(plain)
		}
		c.control(h.id(), terminate)
		c.startAgain(h.id())
		if hadStart {
			c.wantBound(startingToo(plain))
		} else {
			c.wantBound(plain)
			want(t, "with a start, it is accepted", c.do(startingToo(plain)).GetSignal().Accepted, true)
		}
	}
}

func TestARefusalThatLeavesAKeyFreeSaysThatTheOutcomeIsUnknown(t *testing.T) {
	eachKeyed(t, func(c *cluster, h *held, s *api.Signal) {
		taken := startingToo(s)
		taken.Start.Workflow = "another"
		c.wantOutcome(c.tryEffect(taken), api.Code_CODE_ALREADY_EXISTS, true)

		s.RunId = in(home, "later")
		first := &api.Command{Effects: effects(s)}
		c.prepare(first)
		c.pass(second)
		c.wantOutcome(c.tryEffect(s), api.Code_CODE_NOT_FOUND, true)
		c.wantOutcome(c.tryEffect(&api.Signal{RunId: s.RunId, Name: s.Name}), api.Code_CODE_NOT_FOUND, false)
		c.wantOutcome(c.try(&api.Command{IdempotencyKey: "once", Effects: effects(s)}), api.Code_CODE_NOT_FOUND, false)
		c.startAgain(s.RunId)
		want(t, "an older copy, or one from a slow clock, is accepted", c.ok(c.try(first)).Results[0].GetSignal().Accepted, true)

		for s.RunId = h.id(); c.tryEffect(&api.Signal{RunId: s.RunId, Name: "filler"}).Error == nil; {
		}
		c.wantOutcome(c.tryEffect(s), api.Code_CODE_TOO_LARGE, true)
	})
}

func TestAMismatchSaysWhatBecameOfTheFirstRequest(t *testing.T) {
	const carriedOut = "was carried out, so if this is its repeat, send nothing more"
	c, _, h := anotherStory(t)
	wantSaid := func(reply *api.Reply, words string) {
		t.Helper()
		if text := reply.Error.GetMessage(); !strings.Contains(text, words) || strings.Contains(text, "new key") {
			t.Errorf("got %v, want %q", reply, words)
		}
	}
	c.do(&api.Signal{RunId: h.id(), Name: "s", Key: "k"})
	wantSaid(c.tryEffect(&api.Signal{RunId: h.id(), Name: "s", Key: "k", Payload: []byte("[]")}), carriedOut)
	wantSaid(c.tryEffect(&api.Start{RunId: h.id(), Workflow: flow, Input: []byte(api.SealedPrefix + " order"), InputDigest: make([]byte, 32)}), carriedOut)
	add := func(key string, delta int64) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: key, Effects: effects(&api.Add{Key: "n", Delta: delta, Min: new(int64(0))})})
	}
	c.ok(add("applied", 1))
	wantSaid(add("applied", 2), carriedOut)
	c.refused(add("refused", -5), api.Code_CODE_OUT_OF_BOUNDS)
	wantSaid(add("refused", 2), "was refused as out_of_bounds")
}

func (c *cluster) wantAdvice(reply *api.Reply, code api.Code, words string) {
	c.t.Helper()
	if reply.Error.GetCode() != code || !strings.HasSuffix(reply.Error.Message, words) {
		c.t.Errorf("got %v, want %v with %q", reply, code, words)
	}
}

func TestAMismatchSaysThatAnUpdateWasCarriedOutOnlyOnceItWasAnswered(t *testing.T) {
	const mismatch, accepted = api.Code_CODE_IDEMPOTENCY_MISMATCH, "was accepted, and only a repeat with its very input gets its outcome"
	c, _, h := anotherStory(t)
	send := func(id, payload, once string) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: once, Effects: effects(&api.Signal{RunId: h.id(), Name: "u", UpdateId: id, Payload: []byte(payload)})})
	}
	for _, id := range []string{"answered", "rejected", "taken"} {
		c.ok(send(id, "[]", id))
		c.wantAdvice(send(id, "null", ""), mismatch, accepted)
	}
	for _, at := range []string{"0", "1", "2"} {
		h.step(at, signalOr("u", minute))
	}
	h.step("3", sending(commit("answer"),
		&api.AnswerUpdate{Name: "u", UpdateId: "answered"},
		&api.AnswerUpdate{Name: "u", UpdateId: "rejected", Failure: &api.Failure{Message: "no"}},
	))
	h.finish("")
	c.pass(second)
	c.wantAdvice(send("answered", "null", ""), mismatch, "was carried out, so if this is its repeat, send nothing more")
	c.wantAdvice(send("rejected", "null", ""), mismatch, "was rejected by its run")
	c.wantAdvice(send("rejected", "null", "rejected"), mismatch, accepted)
	c.wantAdvice(send("taken", "null", ""), mismatch, "its outcome is unknown")
}

func TestAClashWithinATransactionSaysThatNothingWasCarriedOut(t *testing.T) {
	const nothing = "none of them was carried out"
	c, _, h := anotherStory(t)
	signal := func(payload string) *api.Signal {
		return &api.Signal{RunId: h.id(), Name: "s", Key: "k", Payload: []byte(payload)}
	}
	both := &api.Command{Effects: effects(signal("1"), signal("2"))}
	c.wantAdvice(c.try(both), api.Code_CODE_IDEMPOTENCY_MISMATCH, nothing)
	want(t, "the first is accepted afterwards", c.ok(c.tryEffect(signal("1"))).Results[0].GetSignal().Accepted, true)
	c.wantAdvice(c.try(&api.Command{Effects: both.Effects}), api.Code_CODE_IDEMPOTENCY_MISMATCH, "send nothing more")

	id := in(home, "twice")
	second := &api.Start{RunId: id, Workflow: flow, Input: []byte("2")}
	for _, starts := range [][]*api.Effect{
		effects(&api.Start{RunId: id, Workflow: flow}, second),
		effects(&api.Signal{RunId: id, Name: "s", Start: &api.Start{Workflow: flow}}, second),
	} {
		c.wantAdvice(c.try(&api.Command{Effects: starts}), api.Code_CODE_ALREADY_EXISTS, nothing)
	}
}
