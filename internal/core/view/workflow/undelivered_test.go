package workflow_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// undelivered lists the dead letters of all partitions.
func (c *cluster) undelivered() (letters []*api.Job) {
	c.t.Helper()
	for _, part := range c.partitions {
		list := &api.ListDead{Queue: api.UndeliveredQueue, Limit: api.MaxPage}
		for more := part.machine.Config().LayoutVersion != 0; more; {
			reply, _ := part.machine.Query(wrap(&api.Query{Namespace: namespace, Slot: part.config.Slot, SlotEnd: part.config.SlotEnd}, list))
			page := c.ok(reply).GetListDead()
			letters, list.After, more = append(letters, page.Jobs...), page.After, page.More
		}
	}
	return letters
}

// wantUndelivered takes dead letters as in "unread:signal=payload id_taken:start=input".
func (c *cluster) wantUndelivered(letters string) {
	c.t.Helper()
	var words []string
	for _, letter := range c.undelivered() {
		words = append(words, fmt.Sprintf("%s:%s=%s", letter.Undelivered.Reason.Name(), letter.Undelivered.Kind, letter.Payload))
	}
	want(c.t, "undelivered", strings.Join(words, " "), letters)
}

// doubtIf is the letter that a terminate between two steps lists for a run with some input, and a space.
func doubtIf(betweenSteps bool, input string) string {
	if !betweenSteps {
		return ""
	}
	return "in_doubt:compensation=" + input + " "
}

// keyed is a signal whose key is also its payload.
func keyed(id, key string) *api.Signal {
	return &api.Signal{RunId: id, Name: "s", Key: key, Payload: []byte(key)}
}

func withStart(id, key string) *api.Signal {
	signal := keyed(id, key)
	signal.Start = &api.Start{Workflow: flow, Input: []byte("for " + key)}
	return signal
}

// send gives "accepted", "started", "duplicate" or the code of the error.
func (c *cluster) send(signal *api.Signal) string {
	c.t.Helper()
	reply := c.tryEffect(signal)
	switch {
	case reply.Error != nil:
		return reply.Error.Code.Name()
	case reply.Results[0].GetSignal().Started:
		return "started"
	case reply.Results[0].GetSignal().Accepted:
		return "accepted"
	}
	return "duplicate"
}

func (h *held) read(at string) string {
	h.c.t.Helper()
	return string(h.step(at, signalOr("s", minute)).Event.GetResult())
}

var endings = map[string]func(*held){
	"completed": func(h *held) { h.finish("") },
	"failed": func(h *held) {
		h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "no"}}})
	},
	"canceled": func(h *held) {
		h.c.control(h.id(), cancel)
		h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Kind: api.Failure_KIND_CANCELED}}})
	},
	"terminated": func(h *held) { h.c.control(h.id(), terminate) },
	"taken over by a fork": func(h *held) {
		h.step("1", call("charge", ""))
		h.c.control(h.id(), pause)
		h.c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f", FromStep: 2})
	},
}

// actBeforeATerminate records a step after a wait, without which a terminate would leave that wait's signal in doubt.
// The other endings must count the signal as read even so.
func actBeforeATerminate(h *held, ending string) {
	if ending == "terminated" {
		h.step("1", call("act", ""))
	}
}

func TestAnUnreadSignalBecomesADeadLetterAndItsRepeatIsTooLate(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			c.send(keyed(h.id(), "read"))
			c.send(keyed(h.id(), "unread"))
			want(t, "signal", h.read("0"), "read")
			actBeforeATerminate(h, name)
			end(h)
			c.wantUndelivered(doubtIf(name == "terminated", "order") + "unread:signal=unread")
			letters := c.undelivered()
			last := letters[len(letters)-1]
			letter := last.Undelivered
			want(t, "what the letter says", letter.Target+" "+letter.Signal+" "+letter.SignalKey, h.id()+" s unread")
			status := strings.ToLower(strings.TrimPrefix(c.describe(h.id()).Status.String(), "RUN_STATUS_"))
			want(t, "it says "+status, strings.Contains(last.LastError, "ended as "+status), true)
			want(t, "the run's count", c.describe(h.id()).UndeliveredSignals, 1)
			want(t, "a repeat of the one that was read", c.send(keyed(h.id(), "read")), "duplicate")
			want(t, "a repeat of the other", c.send(keyed(h.id(), "unread")), "run_ended")
			want(t, "a new one", c.send(keyed(h.id(), "new")), "run_ended")
		})
	}
}

func TestASignalThatIsTooLateFailsItsTransaction(t *testing.T) {
	c, _, h := story(t)
	h.finish("")
	start := &api.Start{RunId: h.id(), Workflow: flow, Input: h.Input}
	c.refused(c.try(&api.Command{Effects: effects(add(in(home, "n")), start, keyed(h.id(), "k"))}), api.Code_CODE_RUN_ENDED)
	want(t, "the other write", c.value(in(home, "n")), "")
}

func TestASignalThatOutlivesItsRetentionBecomesADeadLetter(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Signal{RunId: in(home, "never"), Name: "s", Payload: []byte("early"), BeforeStart: true})
	c.pass(retention)
	c.wantUndelivered("")
	c.pass(1)
	c.wantUndelivered("never_started:signal=early")
	c.wantNoRows()
}

func TestWhatIsSentToAnEndedOrTakenIDBecomesADeadLetter(t *testing.T) {
	family(t, func(c *cluster, _ *worker, sender *held, other *worker, _ string) {
		target := other.begin("target")
		c.send(keyed(target.id(), "read"))
		target.read("0")
		target.finish("")
		sender.step("0", sending(commit("send"), keyed(target.id(), "read"), keyed(target.id(), "late"),
			&api.Start{RunId: target.id(), Workflow: flow, Input: target.Input},
			&api.Start{RunId: target.id(), Workflow: flow, Input: []byte("another")}))
		c.settle()
		c.wantUndelivered("run_ended:signal=late id_taken:start=another")
		want(c.t, "repeats", c.describe(target.id()).RepeatedStarts, 1)
	})
}

// refusingMessages stands for an operator who has had a message refused, because it killed its replicas.
type refusingMessages struct{}

func (refusingMessages) Enter(item view.Item) bool { return item.Kind == api.EntryItem_KIND_MESSAGE }

func TestAMessageThatCannotBeHandledBecomesADeadLetter(t *testing.T) {
	c, _, h := story(t)
	c.partitions[site].machine.Supervisor = refusingMessages{}
	h.step("0", sending(commit("send"), keyed(in(site, "b"), "k")))
	h.step("1", child(in(site, "child")))
	c.settle()
	c.wantUndelivered("failed:signal=k failed:start=")
}

func TestAJobWhoseRunIDIsTakenBecomesADeadLetter(t *testing.T) {
	c, w, h := story(t)
	c.do(&api.Push{Queue: jobs, RunId: h.id(), Payload: h.Input})
	c.do(&api.Push{Queue: jobs, RunId: h.id(), Payload: []byte("another")})
	w.findsNothing()
	c.wantUndelivered("id_taken:start=another")
	want(t, "its queue", c.undelivered()[0].Undelivered.Queue, jobs)
	want(t, "repeats", c.describe(h.id()).RepeatedStarts, 1)
}

func setAside() *api.Command {
	return &api.Command{Step: &api.Step{Name: "s", Kind: api.StepKind_STEP_KIND_SET_ASIDE, Failure: &api.Failure{Message: "not JSON"}}}
}

func TestASignalThatIsSetAsideBecomesADeadLetterAndCanBeSentAgain(t *testing.T) {
	c, _, h := story(t)
	c.send(keyed(h.id(), "bad"))
	c.send(keyed(h.id(), "other")) // It keeps the mailbox, and with that its keys.
	began := c.at.Now
	want(t, "the deadline to go on with", h.step("0", signalOr("s", minute)).Event.DeadlineMs, began+minute+1)
	h.step("1", setAside())
	h.step("1", setAside())
	c.refused(h.try("2", setAside()), api.Code_CODE_INVALID)
	c.wantUndelivered("undecodable:signal=bad")
	want(t, "why", strings.HasSuffix(c.undelivered()[0].LastError, "not JSON"), true)
	want(t, "sent again", c.send(keyed(h.id(), "bad")), "accepted")
	want(t, "read", h.read("2")+" "+h.read("3"), "other bad")
}

// The SDKs name a wait after its signal, but the protocol does not demand that.
func TestASignalIsSetAsideUnderItsOwnNameAndNotThatOfItsWait(t *testing.T) {
	c, _, h := story(t)
	c.send(keyed(h.id(), "bad"))
	wait, aside := signalOr("s", minute), setAside()
	wait.Step.Name, aside.Step.Name = "another", "another"
	h.step("0", wait)
	h.step("1", aside)
	want(t, "the dead letter's signal", c.undelivered()[0].Undelivered.Signal, "s")
	want(t, "sent again", c.send(keyed(h.id(), "bad")), "accepted")
}

func TestManyUnreadSignalsLeaveOverSeveralEntries(t *testing.T) {
	c, w, h := story(t)
	for i := range api.MaxUnreadSignals {
		c.send(keyed(h.id(), strconv.Itoa(i)))
	}
	h.finish("")
	want(t, "left to later entries", len(c.undelivered()) < api.MaxUnreadSignals/2, true)
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE})
	want(t, "what the next run finds of them", show(w.take().step("0", signalOr("s", minute)).Event), "nothing")
	c.pass(0)
	want(t, "dead letters", len(c.undelivered()), api.MaxUnreadSignals)
}

func TestUndeliveredMessagesAreKeptHoweverManyThereAre(t *testing.T) {
	c, w, h := story(t)
	const sent = 260
	var counted uint32
	c.partitions[home].follower = func(_ state.Time, _ uint64, _ []byte, applied *view.Applied) {
		counted += applied.Tally.Undelivered[api.Undelivered_REASON_ID_TAKEN]
	}
	for i := range sent {
		c.do(&api.Push{Queue: jobs, RunId: h.id(), Payload: fmt.Appendf(make([]byte, api.MaxValueBytes-4), "%4d", i)})
		w.findsNothing()
	}
	c.pass(1)
	want(t, "kept", c.ask(&api.DescribeQueue{Queue: api.UndeliveredQueue}).GetQueue().Dead, sent)
	want(t, "counted", counted, sent)
	oldest := c.ask(&api.ListDead{Queue: api.UndeliveredQueue, Limit: 1}).GetListDead().Jobs[0]
	want(t, "the oldest", string(oldest.Payload[api.MaxValueBytes-4:]), "   0")

	c.do(&api.Redrive{Queue: api.UndeliveredQueue, Discard: true, Limit: api.MaxPage})
	want(t, "rows left after discarding them", c.rows(state.QueueTables, state.WorkflowTables), 0)
}

func TestASignalWithAStartReachesARunHoweverThatEnds(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w, id := c.worker(home, longLease), in(home, "cart")
			want(t, "the first", c.send(withStart(id, "a")), "started")
			first := w.take()
			want(t, "read", first.read("0"), "a")
			actBeforeATerminate(first, name)
			c.send(keyed(id, "alone"))
			want(t, "those near the end", c.send(withStart(id, "b"))+" "+c.send(withStart(id, "c")), "accepted accepted")
			end(first)
			if name == "terminated" || name == "taken over by a fork" {
				c.wantStatus(id, terminated)
				c.wantUndelivered(doubtIf(name == "terminated", "for a") + "unread:signal=alone unread:signal=b unread:signal=c")
				want(t, "sent again", c.send(withStart(id, "b"))+" "+c.send(withStart(id, "c")), "started accepted")
			} else {
				c.wantUndelivered("unread:signal=alone")
			}
			for _, key := range []string{"b", "c"} {
				var next *held
				for _, h := range w.claim(10) {
					if h.id() == id {
						next = h
					}
				}
				want(t, "repeats", c.send(withStart(id, "a"))+" "+c.send(withStart(id, key)), "duplicate duplicate")
				want(t, "input and signal", string(next.Input)+" "+next.read("0"), "for "+key+" "+key)
				next.finish("")
			}
			want(t, "a repeat after the last end", c.send(withStart(id, "c")), "duplicate")
			c.wantStatus(id, completed)
			want(t, "a new one after the end", c.send(withStart(id, "d")), "started")
		})
	}
}

func TestASignalWithAStartOutlastsContinueAsNew(t *testing.T) {
	c, w, h := story(t)
	c.send(withStart(h.id(), "a"))
	c.send(keyed(h.id(), "b"))
	c.send(withStart(h.id(), "c"))
	uid := c.describe(h.id()).Uid
	h.continueAsNew("next")
	want(t, "a repeat", c.send(withStart(h.id(), "a")), "duplicate")
	h = w.take()
	want(t, "in the order of their arrival", h.read("0")+h.read("1")+h.read("2"), "abc")
	h.finish("")
	want(t, "uid", c.describe(h.id()).Uid, uid)
	c.wantStatus(h.id(), completed)
	c.pass(retention + 1)
	c.wantNoRows()
}

func TestASignalStartsAtMostOneRun(t *testing.T) {
	c := newCluster(t)
	w, id := c.worker(home, longLease), in(home, "deaf")
	c.send(withStart(id, "a"))
	c.send(withStart(id, "b"))
	w.take().finish("")
	w.take().finish("")
	w.findsNothing()
	c.wantUndelivered("unread:signal=a unread:signal=b")
	c.pass(retention + 1)
	c.wantNoRows()
}

func TestASignalWithAStartIsNotGivenToAnotherWorkflow(t *testing.T) {
	c, _, h := story(t)
	signal := withStart(h.id(), "a")
	signal.Start.Workflow = "another"
	want(t, "answer", c.send(signal), "already_exists")
}

func TestASignalWithAStartRacesARunThatEndsWithAStepOut(t *testing.T) {
	c, w, h := story(t)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.control(h.id(), terminate)
	want(t, "answers", c.send(keyed(h.id(), "a"))+" "+c.send(withStart(h.id(), "b")), "run_ended started")
	c.settle()
	want(t, "read", w.take().read("0"), "b")
}

func TestASignalThatEndedAWaitOfAStoppedRunIsNotLostWithIt(t *testing.T) {
	for name, end := range map[string]func(*held){
		"terminated": endings["terminated"],
		"replaced": func(h *held) {
			h.c.do(&api.Start{RunId: h.id(), Workflow: flow, IfRunning: api.IdPolicy_ID_POLICY_REPLACE})
			h.c.control(h.id(), terminate)
		},
		"forked from the wait": func(h *held) { h.c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f", FromStep: 1}) },
	} {
		for _, at := range []string{"1", "1.0/0"} {
			t.Run(name+" at "+at, func(t *testing.T) {
				c, _, h := story(t)
				h.step("0", call("reserve", ""))
				h.step(at, yielding(signalOr("s", minute)))
				c.control(h.id(), pause)
				want(t, "sent", c.send(keyed(h.id(), "paid")), "accepted")
				end(h)
				c.wantUndelivered(strings.TrimSpace("unread:signal=paid " + doubtIf(name != "forked from the wait", "order")))
				want(t, "its repeat", c.send(keyed(h.id(), "paid")), "run_ended")
			})
		}
	}
}

func TestASignalThatAWorkerMayHaveActedOnIsListedAndKeepsItsKey(t *testing.T) {
	for name, goOn := range map[string]func(*worker, *held){
		"its worker holds the run": func(*worker, *held) {},
		"its worker is lost":       func(w *worker, _ *held) { w.giveUp() },
		"a pause has fenced it":    func(_ *worker, h *held) { h.c.control(h.id(), pause) },
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			c.send(keyed(h.id(), "paid"))
			h.read("0")
			goOn(w, h)
			c.control(h.id(), terminate)
			c.wantUndelivered("in_doubt:signal=paid")
			want(t, "its repeat", c.send(withStart(h.id(), "paid")), "duplicate")
		})
	}
}

func TestASignalThatMayHaveBeenActedOnStaysRead(t *testing.T) {
	settle := func(h *held) {
		h.c.do(&api.Yield{Hold: h.Hold, Settled: true, Reason: &api.Yield_HandBack{HandBack: true}})
	}
	for name, goOn := range map[string]func(*worker, *held){
		"a step follows":     func(_ *worker, h *held) { h.step("2", call("ship", "")); settle(h) },
		"a step is open":     func(_ *worker, h *held) { h.step("2", retry("ship", minute)); settle(h) },
		"a branch has begun": func(_ *worker, h *held) { h.step("2.0/0", call("ship", "")); settle(h) },
		"a fork has copied it": func(_ *worker, h *held) {
			settle(h)
			h.c.control(h.id(), pause)
			h.c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f", FromStep: 2})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			h.step("0", call("reserve", ""))
			c.send(keyed(h.id(), "paid"))
			h.read("1")
			goOn(w, h)
			c.control(h.id(), terminate)
			c.wantUndelivered(strings.TrimSpace(doubtIf(name == "a step follows" || name == "a branch has begun", "order")))
			want(t, "its repeat", c.send(keyed(h.id(), "paid")), "duplicate")
		})
	}
}

func TestAChildsResultIsNotTakenForAnUnusedSignal(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		parent.step("1", yielding(awaitChild(id)))
		c.settle()
		cw.take().finish("done")
		c.settle()
		c.control(parent.id(), terminate)
		c.wantUndelivered("in_doubt:compensation=order")
	})
}
