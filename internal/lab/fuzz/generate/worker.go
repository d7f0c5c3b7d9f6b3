package generate

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// A worker of programs keeps to the protocol as the SDKs do. It has one command under way for each hold, and opens a call before its code starts.

func holdOf(r rows.Run) *api.Hold { return &api.Hold{RunId: r.ID, Epoch: r.Epoch} }

// work is what the holder of a run does next. It is nil if that only waits.
func (g *Generator) work(r rows.Run) *api.Command {
	hold, calling := holdOf(r), g.Calls.underWayIn(r)
	switch {
	case r.Revoked && !g.OneIn(8): // It has not heard yet.
		return nil
	case r.Revoked, g.OneIn(100):
		return Lone(&api.Yield{Hold: hold, Settled: !calling, Reason: &api.Yield_HandBack{HandBack: true}})
	case g.OneIn(150):
		return Lone(&api.Yield{Hold: hold, Settled: !calling, Reason: &api.Yield_Blocked{Blocked: g.bug()}})
	case r.Losses != nil && !r.Losses.OnProbation && g.OneIn(4):
		return Lone(&api.Probation{Hold: hold, Stage: &api.Probation_Begin{Begin: true}})
	}
	main, next := replay(r)
	if len(next) == 0 {
		return g.end(r, main)
	}
	if next = slices.DeleteFunc(next, isHomesTurn); len(next) == 0 {
		if g.OneIn(3) {
			return nil
		}
		return Lone(&api.Yield{Hold: hold, Settled: true, Reason: &api.Yield_Waiting{Waiting: r.News}})
	}
	s := Pick(g.Dice, next...)
	c := g.attempt(r, s)
	if c != nil && s.Place.Branch == "" && (s.Wait != nil || s.Retry.GetAfterMs() > 0) {
		s.Yield = !g.OneIn(3)
		s.Stay = !s.Yield && s.Wait != nil && g.OneIn(2)
	}
	return c
}

// isHomesTurn is false of a step that its site keeps open for more attempts.
func isHomesTurn(s nextStep) bool {
	open := s.open.GetStep()
	return open.GetRemote() && s.open.Refusal == nil || open.GetWakeAtMs() != 0 || open.GetKind() == api.StepKind_STEP_KIND_WAIT
}

func (g *Generator) end(r rows.Run, main *branch) *api.Command {
	f := &api.Finish{Hold: holdOf(r), Outcome: &api.Finish_Result{Result: g.pad("result")}}
	switch {
	case r.Overflow != nil && r.EarlierOverflowBytes == 0: // Another worker is to replay what was kept apart.
		return Lone(&api.Yield{Hold: f.Hold, Settled: true, Reason: &api.Yield_HandBack{HandBack: true}})
	case main.failure != nil:
		f.Outcome = &api.Finish_Failure{Failure: main.failure}
	case main.continues && r.Cancel == nil:
		f.Outcome, f.HasCompensations = &api.Finish_ContinueAsNew{ContinueAsNew: g.pad(g.token(childInput))}, len(main.undo) > 0
		if f.PassedOn = Pick(g.Dice, nil, []byte("path")); g.Format >= 14 {
			f.GivenNames = f.PassedOn
		}
	}
	return Lone(f)
}

func (g *Generator) attempt(r rows.Run, s nextStep) *api.Command {
	c := &api.Command{Step: s.Step}
	if g.OneIn(20) {
		c.Trace = g.trace()
	}
	switch s.Kind {
	case api.StepKind_STEP_KIND_CALL:
		if !g.call(r, s) {
			return nil
		}
	case api.StepKind_STEP_KIND_COMMIT:
		g.transact(r, s, c)
	case api.StepKind_STEP_KIND_VALUE:
		s.Name = "now"
	case api.StepKind_STEP_KIND_CHILD:
		s.Sent = []*api.Effect{effect(&api.Start{
			RunId: fmt.Sprintf("{%s}%s", g.Route(), g.token("c")), Workflow: Pick(g.Dice, r.Workflow, r.Workflow, r.Workflow, "y"),
			Input: g.pad(g.token(childInput)), FairnessKey: Pick(g.Dice, r.FairnessKey, r.FairnessKey, ""), Detached: g.OneIn(8),
		})}
	case api.StepKind_STEP_KIND_WAIT:
		s.Wait = &api.Wait{ForMs: new(Pick[int64](g.Dice, 50, 700, 700, 2500))}
		if s.child != nil {
			s.Wait = &api.Wait{ChildRunId: s.child.Name, ChildUid: s.child.Uid}
		} else if s.op == opSignal {
			s.Wait = &api.Wait{Signal: Pick(g.Dice, "s", "t"), ForMs: new(int64(6000))}
		}
	default:
	}
	return c
}

// call makes a step say what has become of a call, and is false while there is nothing to say.
func (g *Generator) call(r rows.Run, s nextStep) bool {
	attempt := g.Calls.underWayAt(r, s.Place)
	hasBegun := s.open != nil && !s.open.Step.NotBegun
	switch {
	case attempt == nil && hasBegun && g.OneIn(2):
		g.begin(r, s.Step)
		return false
	case attempt == nil:
		s.Retry = &api.Retry{Postponed: true, NotBegun: s.hasJob && !hasBegun, AfterMs: Pick[int64](g.Dice, 0, 0, 0, 0, 0, 0, 0, 40)}
		return true
	case attempt.returnsAtMs > g.World.Now() && s.op != opHoard:
		s.Retry = &api.Retry{Postponed: true, Overdue: true, Error: "slow"}
		return g.Format >= 13 && g.OneIn(20)
	}
	switch attempt.returned = true; {
	case s.op == opHoard:
		s.Result = make([]byte, api.MaxValueBytes)
	case g.OneIn(10):
		s.Retry = &api.Retry{Error: "503", AfterMs: Pick[int64](g.Dice, 1, 40, 800)}
	case g.OneIn(12):
		s.Failure = &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no"}
	default:
		s.Result = g.pad("call")
	}
	return true
}

// transact makes a step a commit. Half of them are for another route, and some meet a conflict there.
func (g *Generator) transact(r rows.Run, s nextStep, c *api.Command) {
	route, token := Pick(g.Dice, api.Route(r.ID), g.Route()), g.token("step")
	switch {
	case s.open.GetStep().GetRemote():
		g.commit(r, c, s.open)
		return
	case s.op == opCommit && g.OneIn(4):
		g.commit(r, c, nil)
		return
	case g.OneIn(4):
		s.Retry = &api.Retry{Postponed: true, AfterMs: 40}
		return
	case g.OneIn(20):
		s.Failure = &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no"}
		return
	}
	s.Result, c.Effects = g.pad(token), appendToken(route, SiteStream, token)
	if s.op == opPop {
		c.Effects = append(c.Effects, effect(&api.Pop{Queue: "y", LeaseMs: 500}))
	} else if g.OneIn(2) {
		c.Conditions = []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "{" + route + "}k", Version: new(uint64(1))}}}}
	}
	if g.OneIn(3) {
		s.Sent = appendToken(g.Route(), SentStream, token)
	}
}

func (g *Generator) trace() *api.Trace {
	return &api.Trace{Traceparent: "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"}
}
