package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

func TestATerminatedForkSetsACopiedSignalAsideOnlyIfItsSourceDoesNotAnswerForIt(t *testing.T) {
	for name, source := range map[string]struct {
		actsOnIt bool
		stop     api.Control_Action
		letters  string
	}{
		"the source has acted on it":        {true, pause, "in_doubt:compensation=order in_doubt:compensation=order"},
		"the source has set it aside":       {false, terminate, "in_doubt:signal=go in_doubt:compensation=order in_doubt:compensation=order"},
		"the fork has taken it over unused": {false, pause, "unread:signal=go in_doubt:compensation=order"},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			h.step("0", call("book", ""))
			c.send(keyed(h.id(), "go"))
			h.step("1", signalOr("s", minute))
			if source.actsOnIt {
				h.step("2", call("ship", ""))
			}
			c.control(h.id(), source.stop)
			if fork := (&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 2}); source.stop == terminate {
				c.forkInFormat13(fork)
			} else {
				c.do(fork)
			}
			c.control(in(home, "fork"), terminate)
			c.settle()
			c.wantUndelivered(source.letters)
		})
	}
}

func TestAForkKnowsTheKeysOfTheSignalsThatItHasCopied(t *testing.T) {
	c, w, h := story(t)
	for _, at := range []string{"0", "1"} {
		c.send(keyed(h.id(), at))
		h.read(at)
	}
	fork := w.forkOf(h, 1)
	want(t, "the one that it has", c.send(keyed(fork.id(), "0")), "duplicate")
	want(t, "the one that it lacks", c.send(keyed(fork.id(), "1")), "accepted")
}

// forkInFormat13 makes a fork that later formats refuse. What comes of it outlasts the raise.
func (c *cluster) forkInFormat13(fork *api.Fork) {
	c.t.Helper()
	c.refused(c.tryEffect(fork), api.Code_CODE_WRONG_STATUS)
	now := c.at.Format
	c.at.Format = 13
	c.do(fork)
	c.at.Format = now
}

func TestAForkTakesOverAnUnusedSignalOnce(t *testing.T) {
	for name, next := range map[string]*api.Command{"no step has begun": nil, "a commit keeps failing": retryingCommit()} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			c.send(keyed(h.id(), "paid"))
			if h.read("0"); next != nil {
				h.step("1", next)
			}
			fork := w.forkOf(h, 1)
			c.wantStatus(h.id(), terminated)
			c.refused(c.tryEffect(&api.Fork{RunId: h.id(), NewRunId: in(home, "second"), FromStep: 1}), api.Code_CODE_WRONG_STATUS)
			fork.step("1", commit("book"))
			c.wantUndelivered("")
		})
	}
}

func retryingCommit() *api.Command {
	cmd := yielding(retry("book", minute))
	cmd.Step.Kind = api.StepKind_STEP_KIND_COMMIT
	return cmd
}

func TestATerminateListsASignalWhoseCommitHasNotApplied(t *testing.T) {
	for name, tc := range map[string]struct {
		next    *api.Command
		letters string
	}{
		"it keeps failing":           {retryingCommit(), "unread:signal=paid"},
		"its site goes on to refuse": {swap(in(site, "seat"), "free", "taken"), "in_doubt:signal=paid"},
		"its site goes on to apply":  {commit("book", add(in(site, "booked"))), "in_doubt:compensation=order"},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			c.send(keyed(h.id(), "paid"))
			h.read("0")
			h.step("1", tc.next)
			c.control(h.id(), terminate)
			c.outlastStrayCalls() // A visit ends sooner.
			c.wantUndelivered(tc.letters)
		})
	}
}

func TestAForkCopiesAnUpdateOnlyWithItsAnswer(t *testing.T) {
	c, _, h := story(t)
	c.do(&api.Signal{RunId: h.id(), Name: "s", UpdateId: "bid"})
	h.read("0")
	h.step("1", sending(commit("award"), &api.AnswerUpdate{Name: "s", UpdateId: "bid"}))
	c.control(h.id(), pause)
	c.refused(c.tryEffect(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 1}), api.Code_CODE_WRONG_STATUS)
	c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 2})
}

func TestAForkListsTheSignalWhoseStepItsSourcesCancelHasStopped(t *testing.T) {
	c, w, h := story(t)
	h.step("0", call("reserve", ""))
	c.send(keyed(h.id(), "paid"))
	h.read("1")
	c.control(h.id(), cancel)
	h.step("2", commit("book"))
	w.forkOf(h, 3).fail()
	c.wantUndelivered("in_doubt:signal=paid")
}

func TestASignalToALosersChildIsListed(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0.0/0", in(site, "kid"))
	c.send(keyed(kid.id(), "paid"))
	kid.read("0")
	h.step("0.1/0", win())
	c.settle()
	kid.step("1", commit("book"))
	kid.fail()
	c.wantUndelivered("in_doubt:signal=paid")
}

func TestAStandInHasItsChildsIDUntilItEnds(t *testing.T) {
	for name, again := range map[string]func(*cluster, *held) *held{
		"a fork": func(_ *cluster, fork *held) *held { return fork }, "a fork of that": (*cluster).forkChild,
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			id := in(site, "kid")
			fork := again(c, c.forkChild(c.startAndTake(h, "0", id)))
			want(t, "a signal with a start", c.send(withStart(id, "first")), "accepted")
			want(t, "what the fork reads", fork.read("1"), "first")
			want(t, "a second", c.send(withStart(id, "second")), "accepted")
			fork.finish("")
			c.settle()
			want(t, "the id's next run reads", c.takeAt(id).read("0"), "second")
			want(t, "the fork's repeat", c.send(withStart(id, "first")), "duplicate")
			c.wantUndelivered("")
		})
	}
}

func TestAStandInHandsItsUnreadSignalsBackInOrder(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.forkChild(c.forkChild(c.startAndTake(h, "0", id)))
	c.send(withStart(id, "given back"))
	fork.read("1.0/0")
	later := withStart(id, "later")
	later.Name = "a"
	c.send(later)
	fork.step("1.1/0", win())
	fork.step("1", join())
	fork.finish("")
	want(t, "one that comes at once", c.send(withStart(id, "last")), "accepted")
	for what, to := range map[string]string{"a repeat": id, "a repeat to the fork's id": fork.id()} {
		later = withStart(to, "later")
		later.Name = "a"
		want(t, what, c.send(later), "duplicate")
	}
	next := c.takeAt(id)
	want(t, "the next run's input", string(next.Input), "for given back")
	want(t, "what it reads", next.read("0")+", "+next.read("1"), "given back, last")
	c.wantUndelivered("")
}

func TestTheKeyOfASignalThatAStandInHasTakenOverFollowsItsFate(t *testing.T) {
	for forks := 1; forks <= 2; forks++ {
		for repeat, end := range map[string]func(*held){
			"started":   func(fork *held) { fork.c.control(fork.id(), terminate) },
			"duplicate": func(fork *held) { fork.step("2", commit("book")); fork.finish("") },
		} {
			c, _, h := anotherStory(t)
			id := in(site, "kid")
			run := c.startAndTake(h, "0", id)
			run.step("0", call("reserve", ""))
			c.send(keyed(id, "paid"))
			run.read("1")
			for range forks {
				run.handBackSettled()
				run = c.worker(site, longLease).forkOf(run, 2)
			}
			want(t, "a repeat while the fork lives", c.send(withStart(id, "paid")), "duplicate")
			if repeat == "started" {
				run.handBackSettled()
			}
			end(run)
			c.settle()
			want(t, "a repeat after its end", c.send(withStart(id, "paid")), repeat)
		}
	}
}

func TestAnUpdateThatAStandInHasNotReadStartsARunUnderItsOwnID(t *testing.T) {
	c, _, h := story(t)
	fork := c.forkChild(c.startAndTake(h, "0", in(site, "kid")))
	c.do(&api.Signal{RunId: fork.id(), Name: "s", UpdateId: "bid", Payload: []byte("7"), Start: &api.Start{Workflow: flow}})
	fork.finish("")
	want(t, "the next run reads", c.takeAt(fork.id()).read("0"), "7")
}

func TestTheKeyOfASignalThatAPlainForkHasTakenOverFollowsItsFate(t *testing.T) {
	for name, tc := range map[string]struct {
		end    func(fork *held)
		repeat string
	}{
		"it is listed":   {func(fork *held) { fork.handBackSettled(); fork.c.control(fork.id(), terminate) }, "started"},
		"it is in doubt": {func(fork *held) { fork.c.control(fork.id(), terminate) }, "duplicate"},
		"it is used":     {func(fork *held) { fork.step("1", commit("book")); fork.finish("") }, "duplicate"},
		"a fork from before it lists it": {func(fork *held) {
			fork.handBackSettled()
			fork.c.control(fork.id(), pause)
			fork.c.do(&api.Fork{RunId: fork.id(), NewRunId: in(home, "anew")})
			fork.c.control(fork.id(), terminate)
		}, "started"},
		"the id has another run": {func(fork *held) {
			fork.c.do(&api.Start{RunId: in(home, "b1"), Workflow: flow, IfEnded: replace})
			fork.handBackSettled()
			fork.c.control(fork.id(), terminate)
		}, "accepted"},
	} {
		for forks := 1; forks <= 2; forks++ {
			t.Run(fmt.Sprint(name, " after ", forks), func(t *testing.T) {
				c, w, h := story(t)
				c.send(keyed(h.id(), "paid"))
				h.read("0")
				fork := h
				for range forks {
					fork.handBackSettled()
					fork = w.forkOf(fork, 1)
				}
				want(t, "a repeat while the fork lives", c.send(withStart(h.id(), "paid")), "duplicate")
				tc.end(fork)
				want(t, "a repeat after its end", c.send(withStart(h.id(), "paid")), tc.repeat)
			})
		}
	}
}

func TestAStandInsUnreadSignalsStartRunsUnderTheIDsThatTheyWereSentTo(t *testing.T) {
	c, _, h := story(t)
	first := c.forkChild(c.startAndTake(h, "0", in(site, "kid")))
	last := c.forkChild(first)
	ids := []string{last.id(), in(site, "kid"), first.id()}
	for _, id := range ids {
		c.send(withStart(id, "to "+id))
	}
	last.finish("")
	c.settle()
	for _, id := range ids {
		for _, to := range ids {
			want(t, "a repeat to "+to+" while it waits for "+id, c.send(withStart(to, "to "+id)), "duplicate")
		}
		c.control(id, terminate)
		want(t, "a repeat once it is listed", c.send(withStart(id, "to "+id)), "started")
	}
	want(t, "letters", len(c.undelivered()), len(ids))
}

func TestWhatWaitsUnderAStandInsIDTakesNoneOfTheChildsSignals(t *testing.T) {
	for name, end := range map[string]func(c *cluster, fork *held){
		"its end":         func(_ *cluster, fork *held) { fork.finish("") },
		"its replacement": func(c *cluster, fork *held) { c.do(&api.Start{RunId: fork.id(), Workflow: flow, IfRunning: replace}) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			id := in(site, "kid")
			fork := c.forkChild(c.startAndTake(h, "0", id))
			c.send(withStart(id, "lamp"))
			c.do(&api.Signal{RunId: fork.id(), Name: "s", UpdateId: "bid", Payload: []byte("7"), Start: &api.Start{Workflow: flow}})
			c.send(withStart(id, "desk"))
			end(c, fork)
			c.settle()
			read := map[string]string{}
			for _, next := range c.worker(site, longLease).claim(3) {
				if read[next.id()] = next.read("0"); next.id() == id {
					read[id] += ", " + next.read("1")
				}
			}
			want(t, "the child's next run reads", read[id], "lamp, desk")
			want(t, "the fork's next run reads", read[fork.id()], "7")
			c.wantUndelivered(strings.TrimSpace(doubtIf(name == "its replacement", "")))
		})
	}
}

func TestASignalThatFollowsAStandInWithAStepOutTakesNoneOfTheChilds(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.forkChild(c.startAndTake(h, "0", id))
	c.send(withStart(id, "lamp"))
	fork.step("1", commit("book", add(in(home, "booked"))))
	fork.finish("")
	want(t, "one for its own id", c.send(withStart(fork.id(), "own")), "started")
	c.settle()
	want(t, "its next run's input", string(c.takeAt(fork.id()).Input), "for own")
	c.wantUndelivered("unread:signal=lamp")
	want(t, "its repeat", c.send(withStart(id, "lamp")), "started")
}

// The signals that were read have come with a start too, so the mailbox's tape of keys is as long as the run's.
func TestAStandInWithAFullTapeOfKeysHandsAFullMailboxBack(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.forkChild(c.startAndTake(h, "0", id))
	item := func(to string, i int) *api.Signal {
		s := withStart(to, fmt.Sprint("item ", i))
		s.Name = "item"
		return s
	}
	const unread = api.MaxUnreadSignals - 1
	for i := range unread {
		c.send(item(id, i))
	}
	const perGeneration = 1000
	for i := range api.SignalKeysKept - unread/2 { // Half of the unread signals' keys leave the tape.
		if i%perGeneration == 0 {
			fork.continueAsNew("")
			fork = c.takeAt(fork.id())
		}
		c.send(withStart(id, fmt.Sprint(i)))
		fork.read(fmt.Sprint(i % perGeneration))
	}
	c.measure(state.PhaseWork, func() { fork.finish("") })
	for _, to := range []string{id, fork.id()} {
		for _, i := range []int{0, unread - 1} {
			want(t, "a repeat", c.send(item(to, i)), "duplicate")
			other := item(to, i)
			other.Payload = []byte("other")
			c.refused(c.tryEffect(other), api.Code_CODE_IDEMPOTENCY_MISMATCH)
		}
	}
	want(t, "the next run's input", string(c.takeAt(id).Input), "for item 0")
	c.wantUndelivered("")
}

// floodStandIn sends signals from an outbox, to which the limits on unread ones do not apply. Every third is for the fork's own id.
func floodStandIn(t *testing.T, count, size int) (c *cluster, fork *held, item func(i int) *api.Signal) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork = c.forkChild(c.startAndTake(h, "0", id))
	item = func(i int) *api.Signal {
		s := withStart([]string{id, id, fork.id()}[i%3], fmt.Sprint(i))
		s.Name, s.Payload = fmt.Sprint("item ", 9-i%10), make([]byte, size)
		return s
	}
	each := min(100, mib/size)
	for step := range count / each {
		h.step(fmt.Sprint(step+1), sending(commit("send"), times(each, func(i int) proto.Message { return item(step*each + i) })...))
	}
	c.settle()
	return c, fork, item
}

func TestAStandInEndsHoweverManySignalsAreUnread(t *testing.T) {
	for _, s := range []struct{ count, size, kept int }{{4000, 10, api.MaxUnreadSignals}, {256, 64 << 10, 31}} {
		t.Run(fmt.Sprint(s.count, " of ", s.size, " bytes"), func(t *testing.T) {
			c, fork, item := floodStandIn(t, s.count, s.size)
			c.measure(2*state.PhaseWork, func() { fork.finish(""); c.pass(0) })
			want(t, "signals that are listed", len(c.undelivered()), s.count-s.kept)
			inputs := map[string]string{}
			for _, next := range c.worker(site, longLease).claim(3) {
				inputs[next.id()] = string(next.Input)
			}
			want(t, "the next run's input", inputs[item(0).RunId], "for 0")
			want(t, "that under the fork's id", inputs[fork.id()], "for 2")
			for i := range 3 {
				want(t, "a repeat of one that was kept", c.send(item(s.kept-1-i)), "duplicate")
			}
			want(t, "a repeat of one that was listed", c.send(item(s.kept)), "accepted")
		})
	}
}

func TestTheForkOfACanceledRunListsNoSignalAgain(t *testing.T) {
	c, _, h := story(t)
	h.step("0", call("reserve", ""))
	c.send(keyed(h.id(), "paid"))
	h.read("1")
	c.control(h.id(), cancel)
	h.step("2", commit("book"))
	h.fail()
	c.refused(c.tryEffect(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 3}), api.Code_CODE_WRONG_STATUS)
	c.wantUndelivered("in_doubt:signal=paid")
}

func TestASignalThatADeletedStandInHasReadIsADuplicate(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.forkChild(c.startAndTake(h, "0", id))
	c.send(keyed(id, "paid"))
	fork.read("1")
	fork.finish("")
	c.settle()
	want(t, "the deletion", c.delete("d", &api.ListRuns{Status: completed}), "completed 1+0")
	want(t, "the repeat", c.send(keyed(id, "paid")), "duplicate")
}

func TestTheKeyOfAListedSignalIsFreeThoughItsSourceIsDeleted(t *testing.T) {
	c, w, h := story(t)
	c.send(keyed(h.id(), "paid"))
	h.read("0")
	h.handBackSettled()
	fork := w.forkOf(h, 1)
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: replace})
	c.delete("d", &api.ListRuns{Status: terminated})
	fork.handBackSettled()
	c.control(fork.id(), terminate)
	c.wantUndelivered("unread:signal=paid")
	want(t, "the repeat", c.send(keyed(h.id(), "paid")), "accepted")
}

func TestTheKeyOfAListedSignalIsFreeUnderAStandInsOtherID(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.forkChild(c.startAndTake(h, "0", id))
	c.send(withStart(id, "lamp"))
	fork.finish("")
	c.control(id, terminate)
	c.wantUndelivered("unread:signal=lamp")
	want(t, "a repeat to the fork's id", c.send(withStart(fork.id(), "lamp")), "started")
}

func TestAnIDThatHasHadASignalAnewKeepsItsKeyWhenAForkListsTheFirst(t *testing.T) {
	c, w, h := story(t)
	c.send(keyed(h.id(), "paid"))
	h.read("0")
	h.handBackSettled()
	fork := w.forkOf(h, 1)
	fork.handBackSettled()
	c.control(fork.id(), pause)
	c.delete("d", &api.ListRuns{Status: terminated})
	want(t, "the signal for an id without keys", c.send(withStart(h.id(), "paid")), "started")
	c.takeAt(h.id()).read("0")
	c.control(fork.id(), terminate)
	c.wantUndelivered("unread:signal=paid")
	want(t, "the repeat", c.send(keyed(h.id(), "paid")), "duplicate")
}
