package generate

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// Scopes are those of the tame commands' limits.
var Scopes = []*api.LimitScope{{Queue: "x"}, {Queue: "y"}, {Workflow: "x"}, {Workflow: "x", EachKey: true}, {Workflow: "x", Key: "k"},
	{Queue: "y", EachKey: true}, {Queue: "y", Key: "k"}}

func (g *Generator) tameCommand(p *rows.Partition) *api.Command {
	runs, leases := p.Runs(), p.Leases()
	held := slices.DeleteFunc(slices.Clone(runs), func(r rows.Run) bool { return !slices.Contains(leases, r.Lease) })
	switch n := g.IntN(100); {
	case n < 50 && len(held) > 0:
		return g.step(Pick(g.Dice, held...))
	case len(leases) < 2 && g.OneIn(2):
		return Lone(&api.Renew{LeaseMs: Pick[int64](g.Dice, 500, 4000, 20000), DozeMs: Pick[int64](g.Dice, 0, 3000), RouseMs: Pick[int64](g.Dice, 0, 400), CodeId: uint64(g.IntN(3))})
	case n < 62 && len(leases) > 0:
		return g.claim(leases, g.Format >= 12 && g.OneIn(2))
	case n < 64 && len(leases) > 0:
		return Lone(&api.Renew{Lease: Pick(g.Dice, leases...), LeaseMs: 20000, GiveUp: g.OneIn(5), DozeMs: Pick[int64](g.Dice, 0, 3000)})
	case n == 64 && g.Format >= api.SearchSince:
		return g.bulk(p)
	case n < 69:
		return Lone(g.start(g.runID()))
	case n < 77:
		return Lone(g.signalOrUpdate())
	case n < 82:
		return Lone(&api.Control{RunId: g.runID(), Action: api.Control_Action(Pick(g.Dice, 1, 1, 2, 3, 4, 4, 4))})
	case n < 85 && len(runs) > 0:
		r := Pick(g.Dice, runs...)
		return Lone(&api.Fork{RunId: r.ID, NewRunId: fmt.Sprintf("{%s}%d", api.Route(r.ID), g.IntN(5)), FromStep: r.Next - uint32(g.IntN(2)*g.IntN(int(r.Next)+1))})
	case n < 90:
		return Lone(g.push(g.Route()))
	case n < 93:
		return Lone(&api.Pop{Queue: "y", Limit: uint32(g.IntN(3)), LeaseMs: Pick[int64](g.Dice, 20, 3000), Route: Pick(g.Dice, "", "", g.Route())})
	case n < 97 && len(g.jobs) > 0:
		lease := Pick(g.Dice, g.jobs...).Lease
		return Lone(Pick[proto.Message](g.Dice, &api.Ack{Lease: lease}, &api.Ack{Lease: lease}, &api.Extend{Lease: lease, LeaseMs: 100}, &api.Release{Lease: lease, DelayMs: new(int64(g.IntN(2) * 10)), Unseen: g.OneIn(3)}))
	case n < 98:
		return Lone(&api.Redrive{Queue: "y", Limit: uint32(g.IntN(3))})
	case p.From == 0:
		return Lone(&api.Limit{Scope: Pick(g.Dice, Scopes...), Concurrency: uint32(Pick(g.Dice, 0, 1, 3, 6)), Rate: Pick(g.Dice, 0, 0, 20.0), KeepRate: g.OneIn(4)})
	}
	return new(api.Command)
}

func (g *Generator) claim(leases []uint64, opensCalls bool) *api.Command {
	version := uint32(g.IntN(3))
	return Lone(&api.Claim{
		Lease: Pick(g.Dice, leases...), Limit: uint32(1 + g.IntN(4)), OpensCalls: opensCalls,
		Sources: []*api.Claim_Source{{Workflow: "x", Queue: "x", Version: version}, {Workflow: "y", Version: version}},
	})
}

func (g *Generator) start(id string) *api.Start {
	s := &api.Start{RunId: id, Workflow: Pick(g.Dice, "x", "x", "x", "y"), Input: Pick(g.Dice, nil, nil, g.pad("in")), FairnessKey: Pick(g.Dice, "", "k", "l")}
	if s.Tags = g.tags(false); g.Programs {
		s.Input = g.pad(g.token(rootInput))
	}
	if g.OneIn(6) {
		s.DelayMs = Pick[int64](g.Dice, 5, 900)
	}
	if g.OneIn(2) {
		s.IfRunning, s.IfEnded = api.IdPolicy(Pick(g.Dice, 0, 1, 1, 1, 2, 3)), api.IdPolicy(Pick(g.Dice, 0, 1, 2, 3, 3, 3, 4))
	}
	return s
}

func (g *Generator) signal(id string) *api.Signal {
	s := &api.Signal{RunId: id, Name: Pick(g.Dice, "s", "t"), Payload: g.pad(g.token("sig")), BeforeStart: g.OneIn(3)}
	if g.OneIn(4) {
		s.Start = g.start("")
		s.Start.IfRunning, s.Start.IfEnded = 0, 0
	}
	if g.OneIn(3) {
		s.Key = TokenOf(s.Payload)
	}
	return s
}

func (g *Generator) push(route string) *api.Push {
	push := &api.Push{Queue: Pick(g.Dice, "x", "y", "y"), Route: route, Payload: g.pad(g.token("job")), FairnessKey: Pick(g.Dice, "", "k", "l"),
		Priority: Pick[uint32](g.Dice, 0, 0, 1), MaxAttempts: Pick[uint32](g.Dice, 0, 1, 2), DelayMs: Pick[int64](g.Dice, 0, 0, 0, 30)}
	if g.OneIn(3) {
		push.OrderKey = "{" + route + "}o"
	}
	if push.Queue == "x" && g.IntN(4) > 0 {
		push.RunId = fmt.Sprintf("{%s}%d", route, g.IntN(3))
	}
	return push
}

func (g *Generator) failure() *api.Failure {
	return &api.Failure{Message: "no", Kind: Pick(g.Dice, api.Failure_KIND_APPLICATION, api.Failure_KIND_CANCELED), Details: g.pad("f")}
}

// bug is why a worker cannot continue a run.
func (g *Generator) bug() *api.Failure {
	return &api.Failure{Message: "no", Kind: Pick(g.Dice, api.Failure_KIND_PANIC, api.Failure_KIND_MISMATCH), Details: g.pad("f")}
}

func (g *Generator) finish(hold *api.Hold) *api.Finish {
	f := &api.Finish{Hold: hold}
	switch g.IntN(4) {
	case 0:
		f.Outcome = &api.Finish_Failure{Failure: g.failure()}
	case 1:
		f.Outcome, f.HasCompensations = &api.Finish_ContinueAsNew{ContinueAsNew: g.pad("again")}, g.OneIn(2)
	default:
		f.Outcome = &api.Finish_Result{Result: g.pad("result")}
	}
	return f
}
