package simulation

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

// awaitRuns returns when every run has ended, with its whole history seen.
func (t *task) awaitRuns() {
	for _, r := range t.c.runs.all {
		describe := &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: r.id}}
		for r.started {
			info := t.ask(&api.Query{WaitMs: 1000, Kind: describe}, api.Code_CODE_NOT_FOUND).GetRun()
			if info.GetStatus().Ended() {
				t.readHistory(r)
				break
			}
			t.c.awaited = fmt.Sprintf("the end of run %s, which is %v", r.id, info)
		}
	}
	t.c.awaited = ""
}

// readHistory gives nil for a run that does not exist.
func (t *task) readHistory(r *run) *api.HistoryResult {
	history := t.ask(&api.Query{Kind: &api.Query_History{History: &api.History{RunId: r.id}}}, api.Code_CODE_NOT_FOUND).GetHistory()
	for _, event := range history.GetEvents() {
		t.sawEvent(r, event)
	}
	return history
}

func (t *task) auditRuns() {
	c, reserved, undelivered := t.c, map[string]int{}, t.listUndelivered()
	for _, r := range c.runs.all {
		history := t.readHistory(r)
		c.require(r.started == (history != nil), stepsOnce, "whether %s was started is %v, and its history is %v", r.id, r.started, history)
		if history == nil {
			continue
		}
		recorded := 0
		for _, s := range r.everyStep() {
			c.auditStep(r, s)
			if s.event == nil {
				continue
			}
			recorded++
			if s.event.Failure == nil && s.kind == reserve {
				reserved[s.site]++
			}
		}
		kept := recorded - int(history.Run.Generation)*len(r.prologue)
		if r.setAside != nil {
			kept++
			last := history.Events[len(history.Events)-1]
			c.require(last.Kind == api.StepKind_STEP_KIND_SET_ASIDE, signalsOnce, "%s set aside its signal, and then recorded %v", r.id, last)
		}
		c.require(kept == len(history.Events), durability, "%s has recorded %d steps, and its history has %d", r.id, kept, len(history.Events))
		c.auditSignal(r, c.auditOwed(r, history, undelivered[r.id]))
		delete(undelivered, r.id)
		c.auditEnd(r, history.Run, recorded)
	}
	t.auditCarts(undelivered)
	t.auditTenders(undelivered)
	c.require(len(undelivered) == 0, signalsOnce, "nothing else should be undelivered: %v", undelivered)
	for _, route := range c.routes {
		count := numberOf(t.ask(&api.Query{Kind: get(counterOf(route))}).GetKey())
		c.require(count == reserved[route], stepsOnce, "%d steps have counted on %s, and it is at %d", reserved[route], route, count)
	}
}

// auditStep settles the fates of the attempts' effects.
func (c *cluster) auditStep(r *run, s *step) {
	for i, attempt := range s.attempts {
		won := s.event != nil && s.event.Failure == nil && string(s.event.Result) == attempt.token
		last := s.attempts[len(s.attempts)-1]
		c.require(!won || i == len(s.attempts)-1, stepsOnce, "%s recorded %s, which began at %v, and ran the step again at %v as %s",
			r.id, attempt.token, attempt.at, last.at, last.token)
		for _, f := range attempt.fates {
			f.refused()
			if won {
				f.applied()
			}
		}
	}
}

// listUndelivered gives the dead letters of api.UndeliveredQueue by their targets.
func (t *task) listUndelivered() map[string][]*api.Job {
	letters := map[string][]*api.Job{}
	for _, p := range t.c.layout.DataPartitions() {
		for _, letter := range t.undeliveredIn(p) {
			letters[letter.Undelivered.Target] = append(letters[letter.Undelivered.Target], letter)
		}
	}
	return letters
}

func (t *task) undeliveredIn(p *api.Partition) (letters []*api.Job) {
	list := &api.ListDead{Queue: api.UndeliveredQueue, Limit: api.MaxPage}
	for more := true; more; {
		page := t.ask(&api.Query{Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: &api.Query_ListDead{ListDead: list}}).GetListDead()
		letters = append(letters, page.Jobs...)
		list.After, more = page.After, page.More
	}
	return letters
}

func isOfCompensation(letter *api.Job) bool { return letter.Undelivered.Kind == "compensation" }

// auditOwed gives the run's other letters. No planned compensation fails, so only a terminate after a cancel leaves one owed.
// Any other leaves a doubt if the run has done something and stands between two steps, and else nothing.
func (c *cluster) auditOwed(r *run, history *api.HistoryResult, letters []*api.Job) (others []*api.Job) {
	others = slices.DeleteFunc(slices.Clone(letters), isOfCompensation)
	info, listed := history.Run, len(letters)-len(others)
	c.require(listed == int(min(info.OwedCompensation, 1)), stepsOnce, "%v is listed as %v", info, letters)
	switch terminated := info.Status == api.RunStatus_RUN_STATUS_TERMINATED; {
	case terminated && info.CancelRequested && r.canceled:
	case terminated && listed > 0 && !slices.ContainsFunc(history.Events, hasDoneSomething) && slices.ContainsFunc(r.everyStep(), c.mayHaveLostItsOutcome):
		c.require(info.OwedCompensation == api.OwedCompensation_OWED_COMPENSATION_IN_DOUBT, stepsOnce, "%v is listed as %v", info, letters)
	case !terminated || !slices.ContainsFunc(history.Events, hasDoneSomething):
		c.require(listed == 0, stepsOnce, "%v is listed as %v", info, letters)
	case slices.ContainsFunc(r.everyStep(), func(s *step) bool { return s.wasOpen && s.event == nil }):
		c.require(listed == 0, stepsOnce, "%v was terminated in a wait or a call, and is listed as %v", info, letters)
		c.counts["terminates at an open step"]++
	case listed > 0:
		letter := letters[slices.IndexFunc(letters, isOfCompensation)].Undelivered
		c.require(info.OwedCompensation == api.OwedCompensation_OWED_COMPENSATION_IN_DOUBT && letter.Reason == api.Undelivered_REASON_IN_DOUBT && letter.Step == "",
			stepsOnce, "%v is listed as %v", info, letters)
		c.counts["terminates between steps"]++
	default:
		c.require(c.olderFormat != 0 || slices.ContainsFunc(r.everyStep(), r.mayHaveMetTheTerminate), durability, "%v was terminated between steps, and is not listed", info)
	}
	c.require(r.undo.event.GetFailure().GetKind() != api.Failure_KIND_TERMINATED || listed == 1, durability, "%s owes its compensation unlisted", r.id)
	for _, letter := range letters {
		c.require(!isOfCompensation(letter) || letter.Undelivered.Uid == info.Uid, stepsOnce, "%v is listed as %v", info, letter)
	}
	c.counts["compensations that a terminate left owed"] += listed
	return others
}

func hasDoneSomething(e *api.Event) bool {
	return len(e.Effects) > 0 || e.Kind == api.StepKind_STEP_KIND_CALL || e.Kind == api.StepKind_STEP_KIND_CHILD
}

// mayHaveLostItsOutcome is for a commit of which home cannot know whether it has applied, since a recovery or a vouch has come between.
func (c *cluster) mayHaveLostItsOutcome(s *step) bool {
	return (c.vouched || c.layout.Recovered != 0) && s.kind == reserve && s.began != 0 && s.event == nil
}

// A commit is no excuse, since no planned one is retried: a run does not stand at it, whatever its site has answered.
func (r *run) mayHaveMetTheTerminate(s *step) bool {
	return s.began != 0 && (s.kind != reserve || s.event != nil) && (s.event == nil || s.seenAt >= r.terminatedAt)
}

func (c *cluster) auditSignal(r *run, undelivered []*api.Job) {
	unread := len(r.signaled)
	c.require(unread <= 1, requestsOnce, "%s accepted one signal %d times", r.id, unread)
	for i, s := range r.steps {
		switch {
		case s.kind != awaitSignal || s.event == nil || s == r.setAside:
		case s.event.Failure == nil:
			// From format 12 on, it is listed too if a cancel has stopped the step that was to act on it.
			if len(undelivered) > 0 && undelivered[0].Undelivered.Reason == api.Undelivered_REASON_IN_DOUBT &&
				r.canceled && i+1 < len(r.steps) && r.steps[i+1].wasKeptFromActing() {
				c.counts["signals that a cancel left in doubt"]++
				undelivered = undelivered[1:]
			}
			unread--
			c.require(unread == 0, requestsOnce, "%s read a signal more often than it accepted it", r.id)
		case s.event.Failure.Kind == api.Failure_KIND_TIMEOUT:
			c.require(unread == 0 || r.signaled[0] > s.began, durability, "%s timed out, though its signal had come before it waited", r.id)
		}
	}
	c.require(len(undelivered) == unread, signalsOnce, "%s left %d signals unread, and its dead letters are %v", r.id, unread, undelivered)
	for _, letter := range undelivered {
		c.require(letter.Undelivered.Signal == "go", signalsOnce, "the dead letter of %s is not of its signal: %v", r.id, letter)
	}
	c.require(!r.signaledAgain || len(r.signaled) == 1, signalsOnce, "%s called a signal a duplicate, and never accepted it", r.id)
	c.require(!r.signaledLate || unread == len(r.signaled), signalsOnce, "%s read its signal, and called a copy too late", r.id)
	c.counts["undelivered signals"] += unread
}

func (s *step) wasKeptFromActing() bool {
	if s.kind == inParallel {
		return slices.ContainsFunc(s.arms, (*step).wasKeptFromActing) &&
			!slices.ContainsFunc(s.arms, func(arm *step) bool { return arm.event != nil && arm.event.Failure == nil })
	}
	return (s.kind == reserve || s.kind == call || s.kind == startChild) && s.event.GetFailure().GetKind() == api.Failure_KIND_CANCELED
}

func (c *cluster) auditEnd(r *run, info *api.RunInfo, recorded int) {
	var right bool
	switch info.Status {
	case api.RunStatus_RUN_STATUS_COMPLETED:
		right = string(info.Result) == r.id && recorded == len(r.everyStep())-1
	case api.RunStatus_RUN_STATUS_CANCELED:
		right = r.canceled && !r.detached && r.undo.event != nil
	case api.RunStatus_RUN_STATUS_TERMINATED:
		right = r.terminated && !r.detached
	}
	c.require(right, stepsOnce, "%s should not have ended as %v", r.id, info)
	c.counts["runs"]++
	if info.ParentRunId != "" && info.Status == api.RunStatus_RUN_STATUS_TERMINATED {
		c.counts["children terminated with their parents"]++
	}
}
