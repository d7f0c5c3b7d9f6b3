package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// A tender is a run that several carriers send an update at once, which each then repeats. It selects among those, a signal and a timer,
// answers each in a commit at any route, and continues as new. Then it races two branches, and ends. Users may cancel or terminate it.

const tenderWorkflow = "tender"

// offer is one carrier's update.
type offer struct {
	*api.Signal
	// outcome is the first that the carrier was told, unless that said "not applied".
	outcome *api.UpdateOutcome
	// attempts has the fate of the write of each attempt to answer it, by that write's token.
	attempts map[string]*fate
}

// tenders is the record of all of them.
type tenders struct {
	ids    []string
	offers map[string]*offer
	// terminated has those that were sent a terminate.
	terminated []string
}

func (t *task) useTender() {
	c := t.c
	if !c.hasFormat9() {
		return
	}
	id := within(pick(c, c.routes), c.token("tender"))
	c.tenders.ids = append(c.tenders.ids, id)
	t.do(command(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: tenderWorkflow}}}))
	for range 5 {
		o := &offer{Signal: &api.Signal{RunId: id, Name: "accept", UpdateId: c.token("offer")}, attempts: map[string]*fate{}}
		c.tenders.offers[o.UpdateId] = o
		t.work(func(t *task) {
			for range 2 {
				t.sleep(c.upTo(300 * time.Millisecond))
				t.sendOffer(o)
			}
		})
	}
	t.sleep(c.upTo(500 * time.Millisecond))
	switch n := c.Rand.IntN(8); n {
	case 0:
		t.do(command(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: id, Name: "hurry"}}}), api.Code_CODE_RUN_ENDED)
	case int(api.Control_ACTION_CANCEL), int(api.Control_ACTION_TERMINATE):
		if n == int(api.Control_ACTION_TERMINATE) {
			c.tenders.terminated = append(c.tenders.terminated, id)
		}
		t.do(command(&api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: id, Action: api.Control_Action(n)}}}), api.Code_CODE_WRONG_STATUS)
	}
}

// sendOffer returns once the update has its outcome.
func (t *task) sendOffer(o *offer) {
	c := t.c
	reply := t.do(command(&api.Effect{Kind: &api.Effect_Signal{Signal: o.Signal}}), api.Code_CODE_RUN_ENDED)
	outcome := &api.UpdateOutcome{Error: reply.Error}
	for reply.Error == nil && !outcome.IsFinal() {
		question := &api.AwaitUpdate{RunId: o.RunId, Name: o.Name, UpdateId: o.UpdateId}
		outcome = t.ask(&api.Query{WaitMs: 1000, Kind: &api.Query_AwaitUpdate{AwaitUpdate: question}}).GetUpdate()
	}
	c.require(o.outcome == nil || proto.Equal(o.outcome, outcome), updatesOnce, "%v was told %v, and then %v", o.Signal, o.outcome, outcome)
	if outcome.Error == nil || outcome.Error.OutcomeUnknown {
		o.outcome = outcome
	}
}

// tenderRun is an activation of a tender. It lets go of the run at every step that is not recorded at once.
type tenderRun struct {
	*task
	*api.Activation
	left bool
}

// send gives the step's event, or nil if it has none yet.
func (r *tenderRun) send(branch string, number uint32, cmd *api.Command) *api.Event {
	step := cmd.Step
	step.Hold, step.Place, step.Name = r.Hold, &api.Place{Branch: branch, Number: number}, "step"
	if i := slices.IndexFunc(r.History, func(e *api.Event) bool { return proto.Equal(e.Place, step.Place) }); i >= 0 {
		return r.History[i]
	}
	if r.left {
		return nil
	}
	reply := r.do(cmd, leaseLost)
	r.left = reply.Error != nil || reply.GetStep().Yielded
	return reply.GetStep().GetEvent()
}

func (r *tenderRun) take(branch string, number uint32, cmd *api.Command) *api.Event {
	event := r.send(branch, number, cmd)
	if event == nil && !r.left {
		r.left = true
		r.do(command(&api.Effect{Kind: &api.Effect_Yield{Yield: &api.Yield{Hold: r.Hold, Reason: &api.Yield_HandBack{HandBack: true}}}}), leaseLost)
	}
	return event
}

func stepOf(kind api.StepKind, wait *api.Wait) *api.Command {
	return &api.Command{Step: &api.Step{Kind: kind, Wait: wait}}
}

// activateTender is the code of a tender's run.
func (t *task) activateTender(claimed *api.Activation) {
	c, r, number := t.c, &tenderRun{task: t, Activation: claimed}, uint32(0)
	for range 2 {
		sources := []*api.Source{{Signal: "accept"}, {Signal: "hurry"}}
		wait := stepOf(api.StepKind_STEP_KIND_WAIT, &api.Wait{Sources: sources, ForMs: new(c.upTo(time.Second).Milliseconds())})
		wait.Step.Yield = true
		if o := c.tenders.offers[r.take("", number, wait).GetUpdateId()]; o != nil {
			number++
			r.take("", number, c.answerTo(o))
		}
		number++
	}
	finish := &api.Finish{Hold: claimed.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("again")}}
	if len(claimed.Input) > 0 {
		finish.Outcome = &api.Finish_Result{}
		r.race(number)
	}
	if !r.left {
		t.do(command(&api.Effect{Kind: &api.Effect_Finish{Finish: finish}}), leaseLost)
	}
}

// answerTo makes a commit whose answer is the token of its write.
func (c *cluster) answerTo(o *offer) *api.Command {
	token, cmd := c.token("award"), stepOf(api.StepKind_STEP_KIND_COMMIT, nil)
	mark, fate := c.mark(pick(c, c.routes), token, updatesOnce)
	o.attempts[token], cmd.Effects = fate, []*api.Effect{mark}
	answer := &api.AnswerUpdate{Name: o.Name, UpdateId: o.UpdateId, Result: []byte(token)}
	cmd.Step.Sent = []*api.Effect{{Kind: &api.Effect_AnswerUpdate{AnswerUpdate: answer}}}
	return cmd
}

// race has one branch that waits for ever, and two that end at once, in an order that differs at a replay.
func (r *tenderRun) race(number uint32) {
	branch := func(i int) string { return fmt.Sprintf("%d.%d/", number, i) }
	r.send(branch(2), 0, stepOf(api.StepKind_STEP_KIND_WAIT, new(api.Wait)))
	winners := 0
	for _, i := range r.c.Rand.Perm(2) {
		if r.take(branch(i), 0, stepOf(api.StepKind_STEP_KIND_WIN, nil)).GetFailure() == nil {
			winners++
		}
	}
	if lost := r.take(branch(2), 0, stepOf(api.StepKind_STEP_KIND_WAIT, new(api.Wait))); !r.left {
		r.c.require(winners == 1 && lost.Failure.GetKind() == api.Failure_KIND_CANCELED, stepsOnce,
			"the race of %s has %d winners, and a loser's wait has ended with %v", r.Hold.RunId, winners, lost)
		r.c.counts["races"]++
	}
	r.take("", number, stepOf(api.StepKind_STEP_KIND_JOIN, nil))
}

// auditTenders settles the fates of the writes: one has applied if and only if a carrier was given its token. It also checks that no
// update is a dead letter.
func (t *task) auditTenders(undelivered map[string][]*api.Job) {
	c := t.c
	for _, id := range c.tenders.ids {
		letters := undelivered[id]
		if slices.Contains(c.tenders.terminated, id) {
			letters = t.auditOwedByTender(id, letters)
		}
		for _, letter := range letters {
			c.require(letter.Undelivered.Signal == "hurry", updatesOnce, "an update is a dead letter: %v", letter)
		}
		delete(undelivered, id)
	}
	for _, id := range sortedKeys(c.tenders.offers) {
		o := c.tenders.offers[id]
		for _, token := range sortedKeys(o.attempts) {
			o.attempts[token].refused()
		}
		if o.outcome.GetStatus() != api.UpdateOutcome_STATUS_ANSWERED {
			c.counts["updates unanswered"]++
			continue
		}
		answer := o.attempts[string(o.outcome.Result)]
		c.require(answer != nil, updatesOnce, "%v was given another's answer: %v", o.Signal, o.outcome)
		answer.applied()
		c.counts["updates answered"]++
	}
}

// auditOwedByTender gives the other letters of a tender that was sent a terminate. It has no compensations, so it can only be in doubt,
// and only if that terminate has ended it.
func (t *task) auditOwedByTender(id string, letters []*api.Job) (others []*api.Job) {
	c, describe := t.c, &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}
	info := t.ask(&api.Query{Kind: describe}, api.Code_CODE_NOT_FOUND).GetRun()
	others = slices.DeleteFunc(slices.Clone(letters), isOfCompensation)
	listed := len(letters) - len(others)
	c.require(listed == int(min(info.GetOwedCompensation(), 1)), stepsOnce, "%v is listed as %v", info, letters)
	if i := slices.IndexFunc(letters, isOfCompensation); i >= 0 {
		owed := letters[i].Undelivered
		c.require(info.Status == api.RunStatus_RUN_STATUS_TERMINATED && info.OwedCompensation == api.OwedCompensation_OWED_COMPENSATION_IN_DOUBT &&
			owed.Reason == api.Undelivered_REASON_IN_DOUBT && owed.Uid == info.Uid, stepsOnce, "%v is listed as %v", info, letters[i])
		c.counts["tenders that a terminate left in doubt"]++
	}
	return others
}
