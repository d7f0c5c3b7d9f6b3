package generate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// enoughBusy is how many of a partition's runs must be held or ready for clients to start no more.
const enoughBusy = 5

// programCommand is a command of a worker of programs, or now and then of a client or an operator.
func (g *Generator) programCommand(p *rows.Partition) *api.Command {
	runs, leases := slices.DeleteFunc(p.Runs(), func(r rows.Run) bool { return !r.Live() }), p.Leases()
	busy := those(runs, func(r rows.Run) bool { return r.Lease != 0 || len(r.Ticket) > 0 })
	inHand := those(runs, func(r rows.Run) bool { return r.Revoked || len(r.Predecessors) > 0 && !r.Begun && r.Cancel == nil })
	switch {
	case len(leases) < 2:
		return Lone(&api.Renew{LeaseMs: 4000, CodeId: uint64(g.IntN(3))})
	case p.From == 0 && (!g.hasLimited || g.OneIn(300)):
		return g.limit()
	case g.Hoards:
		g.Hoards = false
		return Lone(&api.Start{RunId: "{" + g.routeOf(p) + "}hoarder", Workflow: "y", Input: g.pad(g.token(hoardInput))})
	case len(busy) < enoughBusy && g.OneIn(8):
		return g.client()
	case p.Head().LastLoss != 0 && g.OneIn(20):
		return Lone(&api.ReleaseRuns{Workflow: Pick(g.Dice, "", "x")})
	case len(inHand) > 0 && g.OneIn(3): // A script pauses a run, forks it and cancels the fork, all at once.
		if c := g.operate(p, Pick(g.Dice, inHand...)); c != nil {
			return c
		}
	case len(runs) > 0 && g.OneIn(10):
		if calling := those(runs, g.Calls.underWayIn); len(calling) > 0 && g.OneIn(2) {
			runs = calling
		}
		if c := g.operate(p, Pick(g.Dice, runs...)); c != nil {
			return c
		}
	}
	g.Shuffle(len(busy), func(i, j int) { busy[i], busy[j] = busy[j], busy[i] })
	for _, r := range busy {
		if r.Lease == 0 && g.OneIn(2) {
			return g.claim(leases, true)
		}
		if _, waits := g.underWay[holdName(holdOf(r))]; !waits && slices.Contains(leases, r.Lease) {
			if c := g.work(r); c != nil {
				return c
			}
		}
	}
	return Lone(&api.Renew{Lease: Pick(g.Dice, leases...), LeaseMs: 4000, GiveUp: g.OneIn(60)})
}

func those(runs []rows.Run, are func(rows.Run) bool) []rows.Run {
	return slices.DeleteFunc(slices.Clone(runs), func(r rows.Run) bool { return !are(r) })
}

// routeOf gives one that a partition has, if it has any.
func (g *Generator) routeOf(p *rows.Partition) string {
	return routes[max(slices.IndexFunc(routes, func(route string) bool { return p.Owns(api.RouteSlot(rows.Namespace, route)) }), 0)]
}

// limit is first one that lets a single run of each family work, so that parents must lend their room.
func (g *Generator) limit() *api.Command {
	limit := &api.Limit{Scope: &api.LimitScope{Workflow: "x", EachKey: true}, Concurrency: 1}
	if g.hasLimited {
		limit.Scope, limit.Concurrency = Pick(g.Dice, Scopes...), Pick[uint32](g.Dice, 0, 1, 6)
	}
	g.hasLimited = true
	return Lone(limit)
}

func (g *Generator) client() *api.Command {
	switch g.IntN(8) {
	case 0:
		return Lone(g.push(g.Route()))
	case 1, 2:
		return Lone(g.signalOrUpdate())
	}
	start := g.start(g.runID())
	start.FairnessKey, start.IfEnded = start.RunId, api.IdPolicy_ID_POLICY_REPLACE
	start.InputDigest = Pick(g.Dice, nil, fmt.Appendf(nil, "%16s", TokenOf(start.Input)))
	return Lone(start)
}

// operate does to a run what is most likely to meet its worker, its children or its limit at a bad moment. It is nil to leave it alone.
func (g *Generator) operate(p *rows.Partition, r rows.Run) *api.Command {
	control := func(actions ...api.Control_Action) *api.Command {
		return Lone(&api.Control{RunId: r.ID, Action: Pick(g.Dice, actions...)})
	}
	const cancel, terminate, pause = api.Control_ACTION_CANCEL, api.Control_ACTION_TERMINATE, api.Control_ACTION_PAUSE
	switch calling := g.Calls.underWayIn(r); {
	case r.Overflow != nil || r.Filling:
		return nil
	case r.Paused && g.OneIn(3):
		return control(api.Control_ACTION_RESUME)
	case r.Paused:
		return g.fork(r)
	case len(r.Predecessors) > 0 && r.Cancel == nil:
		return control(cancel)
	case calling && r.IsChild:
		return control(terminate, terminate, pause)
	case calling && r.Next > 0:
		return control(pause, pause, terminate, cancel)
	case r.Next > 0 && afterSignal(r) == r.Next:
		return control(pause)
	case r.AwaitsChildren && g.OneIn(15):
		return control(api.Control_ACTION_STOP_WAITING)
	case g.OneIn(25):
		return control(cancel, terminate, pause)
	case g.OneIn(50):
		return g.bulk(p)
	case g.OneIn(5), slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Signal != "" }) && !r.IsChild:
		return Lone(g.signal(r.ID))
	}
	return nil
}

// fork usually keeps all that the run has done.
func (g *Generator) fork(r rows.Run) *api.Command {
	from := Pick(g.Dice, r.Next, r.Next, r.Next, g.Uint32N(r.Next+1))
	return Lone(&api.Fork{RunId: r.ID, NewRunId: fmt.Sprintf("{%s}%s", api.Route(r.ID), g.token("f")), FromStep: cmp.Or(afterSignal(r), from)})
}

// afterSignal gives the place after the last signal that the main line has read, or 0.
func afterSignal(r rows.Run) (next uint32) {
	for _, e := range r.Events() {
		if e.Place.Branch == "" && strings.HasPrefix(TokenOf(e.Result), "sig") {
			next = e.Place.Number + 1
		}
	}
	return next
}
