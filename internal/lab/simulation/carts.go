package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
)

// A cart is a run id that many short runs use in turn. Users send it signals, most of them with a start, repeat
// them, and now and then terminate or replace its run. Each run reads a few signals, sets the bad ones aside, and
// ends or continues as new. Every copy of a signal has a payload of its own, so the audit can say what became of each.

const cartWorkflow = "cart"

// carts is the record of all of them.
type carts struct {
	ids    []string
	copies []*signalCopy
	// events are all that were seen, by incarnation and number.
	events map[string]*api.Event
	// inputs are those that runs began with.
	inputs map[string]bool
}

// signalCopy is one sending of a keyed signal.
type signalCopy struct {
	*api.Signal
	// token is its payload.
	token string
	// reply is nil if its sender gave up.
	reply *api.Reply
}

func (c *cluster) newCarts() {
	c.carts = carts{events: map[string]*api.Event{}, inputs: map[string]bool{}}
	for range 2 {
		c.carts.ids = append(c.carts.ids, within(pick(c, c.routes), c.token("cart")))
	}
}

// cartStart has an input that says how many signals to wait for, whether to continue as new, and who asked for the run.
func (c *cluster) cartStart(id, by string) *api.Start {
	return &api.Start{RunId: id, Workflow: cartWorkflow, Input: fmt.Appendf(nil, "%d %t %s", c.Rand.IntN(4), c.Chance(0.3), by)}
}

func (t *task) useCart() {
	c := t.c
	id := pick(c, c.carts.ids)
	switch n := c.Rand.IntN(20); n {
	case 0:
		terminate := &api.Control{RunId: id, Action: api.Control_ACTION_TERMINATE}
		t.do(command(&api.Effect{Kind: &api.Effect_Control{Control: terminate}}), api.Code_CODE_NOT_FOUND, api.Code_CODE_WRONG_STATUS)
	case 1:
		start := c.cartStart(id, c.token("user"))
		start.IfRunning, start.IfEnded = api.IdPolicy_ID_POLICY_REPLACE, api.IdPolicy_ID_POLICY_REPLACE
		t.do(command(&api.Effect{Kind: &api.Effect_Start{Start: start}}))
	default:
		key, withStart := c.token(pick(c, []string{"item", "item", "item", "bad"})), n < 14
		t.sendCopy(id, key, withStart)
		if c.Chance(0.5) {
			t.work(func(t *task) {
				t.sleep(c.upTo(2 * time.Second))
				t.sendCopy(id, key, withStart)
			})
		}
	}
}

func (t *task) sendCopy(id, key string, withStart bool) {
	c := t.c
	token := c.token(key + "/")
	sent := &signalCopy{Signal: &api.Signal{RunId: id, Name: "add", Key: key, Payload: []byte(token)}, token: token}
	expected := []api.Code{api.Code_CODE_NOT_FOUND, api.Code_CODE_RUN_ENDED}
	if withStart {
		sent.Start, expected = c.cartStart(id, token), nil
	}
	expected = append(expected, api.Code_CODE_IDEMPOTENCY_MISMATCH) // Each copy has its own payload.
	c.carts.copies = append(c.carts.copies, sent)
	sent.reply = t.try(command(&api.Effect{Kind: &api.Effect_Signal{Signal: sent.Signal}}), t.someCopies(), expected...)
}

// activateCart is the code of a cart's run. It lets go of the run at every wait that stays open.
func (t *task) activateCart(claimed *api.Activation) {
	var waits int
	var again bool
	var by string
	_, err := fmt.Sscan(string(claimed.Input), &waits, &again, &by)
	t.c.require(err == nil, stepsOnce, "%s has the input %q", claimed.Hold.RunId, claimed.Input)
	t.c.carts.inputs[by] = true
	t.c.sawCartEvents(claimed.Incarnation, claimed.History...)

	history, number := claimed.History, uint32(0)
	take := func(step *api.Step) *api.Event {
		step.Hold, step.Place, step.Name = claimed.Hold, &api.Place{Number: number}, "add"
		if number++; int(number) <= len(history) {
			return history[number-1]
		}
		reply := t.do(&api.Command{Step: step}, leaseLost)
		event := reply.GetStep().GetEvent()
		if event != nil {
			t.c.sawCartEvents(claimed.Incarnation, event)
		}
		return event
	}
	for range waits {
		wait := &api.Wait{Signal: "add", ForMs: new(t.c.upTo(time.Second).Milliseconds())}
		event := take(&api.Step{Kind: api.StepKind_STEP_KIND_WAIT, Wait: wait, Yield: true})
		if strings.HasPrefix(string(event.GetResult()), "bad") {
			event = take(&api.Step{Kind: api.StepKind_STEP_KIND_SET_ASIDE, Failure: &api.Failure{Message: "bad"}})
		}
		if event == nil {
			return
		}
	}
	t.sleep(t.c.upTo(300 * time.Millisecond)) // for signals to come that it will not read
	finish := &api.Finish{Hold: claimed.Hold, Outcome: &api.Finish_Result{}}
	if again {
		finish.Outcome = &api.Finish_ContinueAsNew{ContinueAsNew: []byte("1 false itself")}
	}
	t.do(command(&api.Effect{Kind: &api.Effect_Finish{Finish: finish}}), leaseLost)
}

func cartPlace(incarnation []byte, number uint32) string {
	return fmt.Sprintf("%x/%d", incarnation, number)
}

func (c *cluster) sawCartEvents(incarnation []byte, events ...*api.Event) {
	for _, event := range events {
		if place := cartPlace(incarnation, event.Place.Number); c.carts.events[place] == nil {
			c.carts.events[place] = event
		}
		if event.Kind == api.StepKind_STEP_KIND_SET_ASIDE { // The signal before it was not read after all.
			c.carts.events[cartPlace(incarnation, event.Place.Number-1)] = event
		}
	}
}

// awaitEnds returns when none of the ids has a live run.
func (t *task) awaitEnds(ids []string) {
	for _, id := range ids {
		for live := true; live; t.sleep(100 * time.Millisecond) {
			describe := &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}
			run := t.ask(&api.Query{Kind: describe}, api.Code_CODE_NOT_FOUND).GetRun()
			live, t.c.awaited = run != nil && !run.Status.Ended(), fmt.Sprintf("the end of %s, which is %v", id, run)
		}
	}
	t.c.awaited = ""
}

// auditCarts checks that every signal which was accepted was read by exactly one run, or is undelivered.
func (t *task) auditCarts(undelivered map[string][]*api.Job) {
	c := t.c
	reads, letters := map[string]int{}, map[string][]*api.Job{}
	for _, id := range c.carts.ids {
		t.readCartHistories(id)
		for _, letter := range undelivered[id] {
			letters[string(letter.Payload)] = append(letters[string(letter.Payload)], letter)
		}
		delete(undelivered, id)
	}
	for _, place := range sortedKeys(c.carts.events) {
		if event := c.carts.events[place]; event.Failure == nil {
			reads[string(event.Result)]++
			reads[event.SignalKey]++
		}
	}
	accounted := map[string]bool{} // by key
	for _, sent := range c.carts.copies {
		payload := sent.token
		fates := reads[payload] + len(letters[payload])
		least, most := sent.expectedFates()
		c.require(least <= fates && fates <= most, signalsOnce, "%v was answered %v, read %d times, and has the dead letters %v",
			sent.Signal, sent.reply, reads[payload], letters[payload])
		c.require(reads[sent.Key] <= 1, signalsOnce, "%s has read the signal %s %d times", sent.RunId, sent.Key, reads[sent.Key])
		c.require(sent.Start == nil || c.carts.inputs[payload] || !slices.ContainsFunc(letters[payload], wasPassedOver), signalsOnce,
			"%v should have been handed to the next run, and is %v", sent.Signal, letters[payload])
		accounted[sent.Key] = accounted[sent.Key] || fates > 0
		c.counts["signals read"] += reads[payload]
		c.counts["undelivered signals"] += len(letters[payload])
	}
	for _, sent := range c.carts.copies {
		keyIsUsed := sent.reply != nil && (sent.reply.Error == nil || sent.reply.Error.Code == api.Code_CODE_IDEMPOTENCY_MISMATCH)
		c.require(!keyIsUsed || accounted[sent.Key], signalsOnce, "%v was called a duplicate of nothing", sent.Signal)
	}
}

// expectedFates bounds how often a copy may have been read or become a dead letter.
func (s *signalCopy) expectedFates() (least, most int) {
	switch {
	case s.reply == nil:
		return 0, 1
	case s.reply.Error == nil && s.reply.Results[0].GetSignal().Accepted:
		return 1, 1
	}
	return 0, 0
}

// wasPassedOver tells whether a run ended by itself without reading a signal.
func wasPassedOver(letter *api.Job) bool {
	return letter.Undelivered.Reason == api.Undelivered_REASON_UNREAD && !strings.Contains(letter.LastError, "terminated")
}

// readCartHistories goes back through all the runs that have had an id.
func (t *task) readCartHistories(id string) {
	for uid, first := "", true; first || uid != ""; first = false {
		query := &api.Query{Kind: &api.Query_History{History: &api.History{RunId: id, Uid: uid}}}
		history := t.ask(query, api.Code_CODE_NOT_FOUND).GetHistory()
		t.c.require(first || history != nil, durability, "the run of %s with the uid %s is gone", id, uid)
		t.c.sawCartEvents(history.GetIncarnation(), history.GetEvents()...)
		if uid = history.GetRun().GetPreviousUid(); uid != "" {
			t.c.counts["replaced runs"]++
		}
	}
}
