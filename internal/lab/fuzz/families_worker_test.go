package fuzz

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// work claims a partition's runs, and gives each a step. It tells whether there was anything to do.
func (k *kin) work(p *partition) (busy bool) {
	if runs := p.Runs(); slices.ContainsFunc(runs, func(r rows.Run) bool { return len(r.Ticket) > 0 }) {
		if len(p.Leases()) == 0 {
			k.command(p, generate.Lone(&api.Renew{LeaseMs: 60_000}))
		}
		k.command(p, generate.Lone(&api.Claim{Lease: p.Leases()[0], Limit: 8, OpensCalls: true, Sources: []*api.Claim_Source{{Workflow: "x"}}}))
		busy = true
	}
	for _, listed := range p.Runs() {
		if r := k.Run(listed.ID); r.Lease != 0 {
			k.step(p, r)
			busy = true
		}
	}
	return busy
}

func (k *kin) workUntilQuiet() {
	for quiet, rounds := 0, 0; quiet < 4; rounds++ {
		if rounds > 600 {
			k.fail("livelock", "the worker never rests")
		}
		k.settle()
		for _, r := range k.live() {
			if r.Paused {
				k.send(&api.Control{RunId: r.ID, Action: api.Control_ACTION_RESUME})
			}
		}
		if one, other := k.work(k.parts[0]), k.work(k.parts[1]); one || other {
			quiet = 0
		} else {
			quiet++
			k.pass(25_000)
		}
	}
}

func (k *kin) step(p *partition, r rows.Run) {
	hold, events := &api.Hold{RunId: r.ID, Epoch: r.Epoch}, r.Events()
	s := &api.Step{Hold: hold, Place: &api.Place{Number: r.Next}, Name: "n", Kind: api.StepKind_STEP_KIND_COMMIT}
	last := append([]*api.Event{nil}, events...)[len(events)]
	// Code that has been told of a cancel fails, also in a fork.
	isCanceled := last.GetFailure().GetKind() == api.Failure_KIND_CANCELED && last.Name == useStep
	s.Compensating = r.Cancel != nil || r.Undoing || isCanceled || last.GetCompensating() && last.Place.Branch == ""
	starts := slices.DeleteFunc(events, func(e *api.Event) bool { return e.Kind != api.StepKind_STEP_KIND_CHILD || e.Failure != nil })
	switch n, message := k.IntN(23), lastMessage(r); {
	case r.Revoked:
		k.send(&api.Yield{Hold: hold, Reason: &api.Yield_HandBack{HandBack: true}})
		return
	case slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Kind == api.StepKind_STEP_KIND_WAIT || o.Step.WakeAtMs != 0 }):
		k.send(&api.Yield{Hold: hold, Settled: true, Reason: &api.Yield_Waiting{Waiting: r.News}})
		return
	case message != nil && last.Kind == api.StepKind_STEP_KIND_WAIT:
		if n < 6 || k.ending {
			k.useMessage(p, r, s, message)
		}
		return
	case len(r.Branches) > 0:
		k.goOnInRace(r, s, last)
	case len(r.Open) > 0 && n > 3 && !k.ending: // Its call goes on.
		return
	case len(r.Open) > 0:
		s.Kind, s.Compensating = api.StepKind_STEP_KIND_CALL, false
		k.calls = slices.DeleteFunc(k.calls, func(c *kinCall) bool { return c.uid == r.UID() }) // All attempts have one key.
	case s.Compensating && !last.GetCompensating(): // Each has a refund.
	case s.Compensating && (k.ending || n < 6):
		k.failRun(r, hold)
		return
	case k.ending:
		s.Kind, s.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: "never"}
	case last.GetKind() == api.StepKind_STEP_KIND_CHILD && last.Failure == nil && k.OneIn(2), n == 6 && len(starts) > 0:
		child := starts[len(starts)-1].Effects[0]
		s.Kind, s.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{ChildRunId: child.Name, ChildUid: child.Uid}
	case !s.Compensating && (n >= 20 || r.Signals != nil || r.SignalsWithStart != nil) && k.OneIn(2):
		s.Kind, s.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: messageName, ForMs: new(int64(200))}
	case n >= 13 || s.Compensating:
		s.Kind, s.Sent = api.StepKind_STEP_KIND_CHILD, generate.Lone(k.start()).Effects
	case n < 2:
		finish := &api.Finish{Hold: hold, Outcome: &api.Finish_Result{}}
		if k.letGo[r.UID()] = true; n == 0 {
			finish.Outcome = &api.Finish_ContinueAsNew{}
		}
		k.send(finish)
		return
	case n < 4:
		s.Compensating = true
	case n < 7:
		s.Sent = generate.Lone(&api.Append{Stream: "{" + k.commands.Route() + "}sent", Records: [][]byte{{1}}}).Effects
	case n == 7:
		s.Kind, s.Place = api.StepKind_STEP_KIND_WIN, &api.Place{Branch: armOf(r, winner)}
	case n == 8:
		s.Kind, s.Place, s.Sent = api.StepKind_STEP_KIND_CHILD, &api.Place{Branch: armOf(r, loser)}, generate.Lone(k.start()).Effects
	default:
		s.Kind, s.Retry = api.StepKind_STEP_KIND_CALL, &api.Retry{Postponed: true}
	}
	debt := ""
	if s.Kind == api.StepKind_STEP_KIND_JOIN {
		debt, s.UndoError = k.drawDebt()
	}
	outcome := k.command(p, &api.Command{Step: s}).GetStep()
	if outcome.GetRetryNow() {
		k.calls = append(k.calls, &kinCall{id: r.ID, uid: r.UID(), epoch: r.Epoch})
	}
	if outcome.GetEvent() == nil {
		return
	}
	if k.noteDebt(debt); s.Compensating && s.Kind == api.StepKind_STEP_KIND_COMMIT {
		k.checkRefund(r, s.Place.Branch != "")
	}
}

const winner, loser = 0, 1

func armOf(r rows.Run, arm int) string { return fmt.Sprint(r.Next, ".", arm, "/") }

// goOnInRace makes a step the next of a race: the win, perhaps after a while, and then the loser's refund and the join.
func (k *kin) goOnInRace(r rows.Run, s *api.Step, last *api.Event) {
	s.Compensating = false
	switch {
	case len(r.Winners) == 0 && !slices.ContainsFunc(r.Branches, func(b *pb.Branch) bool { return b.Name == armOf(r, winner) }):
		s.Kind, s.Place = api.StepKind_STEP_KIND_WIN, &api.Place{Branch: armOf(r, winner)}
	case last.Kind == api.StepKind_STEP_KIND_WIN:
		s.Place, s.Compensating = &api.Place{Branch: armOf(r, loser)}, true
		for _, b := range r.Branches {
			if b.Name == s.Place.Branch {
				s.Place.Number = b.Next
			}
		}
	default:
		s.Kind = api.StepKind_STEP_KIND_JOIN
	}
}
