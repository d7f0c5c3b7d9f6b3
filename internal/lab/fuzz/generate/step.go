package generate

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// A tame commit appends its token to a stream at its site, and as the last write of its outbox to another. These follow the route in their names.
const (
	SiteStream string = "site"
	SentStream string = "sent"
)

func appendToken(route, stream, token string) []*api.Effect {
	return []*api.Effect{effect(&api.Append{Stream: "{" + route + "}" + stream, Records: [][]byte{[]byte(token + " ")}})}
}

// step is what the holder of a run does next.
func (g *Generator) step(r rows.Run) *api.Command {
	hold := holdOf(r)
	switch g.IntN(24) {
	case 0:
		return Lone(g.finish(hold))
	case 1, 2:
		return Lone(&api.Yield{Hold: hold, Settled: g.OneIn(2), Reason: &api.Yield_Waiting{Waiting: r.News - uint64(g.IntN(2))*min(r.News, 1)}})
	case 3:
		if g.OneIn(2) {
			return Lone(&api.Yield{Hold: hold, Reason: &api.Yield_HandBack{HandBack: true}})
		}
		return Lone(&api.Yield{Hold: hold, Reason: &api.Yield_Blocked{Blocked: g.bug()}})
	}
	if r.Revoked {
		return Lone(&api.Yield{Hold: hold, Reason: &api.Yield_HandBack{HandBack: true}})
	}
	places := []*api.Place{{Number: r.Next}}
	for _, b := range r.Branches {
		places = append(places, &api.Place{Branch: b.Name, Number: b.Next})
	}
	place := Pick(g.Dice, places...)
	inner := fmt.Sprint(place.Branch, place.Number, ".")
	hasBranches := slices.ContainsFunc(r.Branches, func(b *pb.Branch) bool { return strings.HasPrefix(b.Name, inner) })
	s := &api.Step{Hold: hold, Place: place, Name: Pick(g.Dice, "n", "m"), Compensating: g.OneIn(12), NeedsVersion: uint32(g.IntN(3) * g.IntN(2))}
	c := &api.Command{Step: s}
	if hasBranches && g.OneIn(2) {
		// As an SDK does, it joins only when no branch has an open step.
		if !slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return strings.HasPrefix(o.Step.Place.Branch, inner) }) || g.OneIn(5) {
			s.Kind = api.StepKind_STEP_KIND_JOIN
			return c
		}
	}
	if hasBranches || g.OneIn(4) && len(inner) < 8 {
		s.Place = &api.Place{Branch: fmt.Sprint(inner, g.IntN(3), "/")}
		for _, b := range r.Branches {
			if b.Name == s.Place.Branch {
				s.Place.Number = b.Next
			}
		}
	}
	var visit *pb.Open
	for _, o := range r.Open {
		if o.Step.Remote && proto.Equal(o.Step.Place, s.Place) {
			visit = o
		}
	}
	n := g.IntN(12)
	if visit != nil {
		n = 0
	}
	switch n {
	case 0, 1, 2, 3:
		g.commit(r, c, visit)
	case 4:
		s.Kind, s.Result = api.StepKind_STEP_KIND_CALL, g.pad("call")
		if s.Place.Branch == "" && g.OneIn(5) {
			s.Finish = g.finish(hold)
		}
	case 5:
		s.Kind, s.Yield = Pick(g.Dice, api.StepKind_STEP_KIND_CALL, api.StepKind_STEP_KIND_COMMIT), g.OneIn(2)
		s.Retry = &api.Retry{Error: "503", AfterMs: Pick[int64](g.Dice, 0, 1, 40, 800), Postponed: g.OneIn(4)}
	case 8:
		if s.Kind = api.StepKind_STEP_KIND_WIN; !g.selects() || s.Place.Branch == "" {
			g.wait(r, s)
		}
	case 6, 7:
		s.Kind, s.Sent = api.StepKind_STEP_KIND_CHILD, []*api.Effect{effect(g.start(g.runID()))}
	default:
		g.wait(r, s)
	}
	return c
}

// commit makes a step a commit. visit is the step that is open at a site in its place, or nil.
func (g *Generator) commit(r rows.Run, c *api.Command, visit *pb.Open) {
	s := c.Step
	s.Kind = api.StepKind_STEP_KIND_COMMIT
	route := Pick(g.Dice, api.Route(r.ID), g.Route())
	if visit != nil {
		if s.AtSite = true; g.OnlyTame { // The order of effects is promised only to a worker that keeps to what its opening said.
			s.Compensating = visit.Compensating
		}
		for _, other := range routes {
			if api.RouteSlot(rows.Namespace, other) == visit.Site {
				route = other
			}
		}
	} else if g.OneIn(8) {
		s.OpenAt, s.ReserveBytes = route, 5000
		return
	}
	token := g.token("step")
	s.Result = g.pad(token)
	c.Effects = append(c.Effects, appendToken(route, SiteStream, token)...)
	if g.OneIn(3) {
		c.Conditions = append(c.Conditions, &api.Condition{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "{" + route + "}k", Version: new(uint64(g.IntN(2)))}}})
	}
	near := fmt.Sprintf("{%s}%d", route, g.IntN(3))
	for range g.IntN(3) {
		switch g.IntN(4) {
		case 0:
			signal := g.signal(near)
			signal.BeforeStart = true
			c.Effects = append(c.Effects, effect(signal))
		case 1:
			start := g.start(near)
			if g.OneIn(2) {
				start.IfRunning = api.IdPolicy_ID_POLICY_REPLACE
			}
			c.Effects = append(c.Effects, effect(start))
		case 2:
			c.Effects = append(c.Effects, effect(g.push(route)))
		case 3:
			c.Effects = append(c.Effects, effect(&api.Pop{Queue: "y", LeaseMs: 50}))
		}
	}
	if g.OneIn(2) {
		for range g.IntN(4) {
			switch g.IntN(4) {
			case 0, 1:
				signal := g.signal(g.runID())
				s.Sent = append(s.Sent, effect(signal))
			case 2:
				s.Sent = append(s.Sent, effect(g.start(g.runID())))
			case 3:
				s.Sent = append(s.Sent, effect(g.push(g.Route())))
			}
		}
		for _, tag := range g.tags(true) {
			s.Sent = append(s.Sent, effect(tag))
		}
		s.Sent = append(s.Sent, g.answers(r, token)...)
		s.Sent = append(s.Sent, appendToken(g.Route(), SentStream, token)...)
	}
}

// wait makes a step a wait, or else sets aside the signal that the last one has read.
func (g *Generator) wait(r rows.Run, s *api.Step) {
	s.Kind, s.Wait, s.Yield = api.StepKind_STEP_KIND_WAIT, new(api.Wait), g.OneIn(3)
	events := r.Events()
	if last := len(events) - 1; last >= 0 && events[last].Kind == api.StepKind_STEP_KIND_WAIT && (strings.HasPrefix(TokenOf(events[last].Result), "sig") || events[last].UpdateId != "") && g.OneIn(3) {
		e := events[last]
		s.Kind, s.Wait, s.Name, s.Failure = api.StepKind_STEP_KIND_SET_ASIDE, nil, e.Name, &api.Failure{Message: "undecodable"}
		s.Place = &api.Place{Branch: e.Place.Branch, Number: e.Place.Number + 1}
		return
	}
	children := slices.DeleteFunc(events, func(e *api.Event) bool { return e.Kind != api.StepKind_STEP_KIND_CHILD || e.Failure != nil })
	if len(children) > 0 && g.IntN(3) > 0 {
		record := Pick(g.Dice, children...).Effects[0]
		s.Wait.ChildRunId, s.Wait.ChildUid = record.Name, record.Uid
	} else if g.IntN(4) > 0 {
		s.Wait.Signal = Pick(g.Dice, "s", "t")
	}
	if s.Wait.ChildRunId+s.Wait.Signal == "" || g.OneIn(3) {
		s.Wait.ForMs = new(Pick[int64](g.Dice, 0, 3, 50, 3000))
	}
	if g.selects() && g.OneIn(3) {
		g.makeSelect(s.Wait, children)
	}
}

// Transfer is the next step of a held run's main line: a commit at home whose outbox goes anywhere.
func (g *Generator) Transfer(r rows.Run, compensating bool) *api.Command {
	token := g.token("step")
	return &api.Command{Effects: appendToken(api.Route(r.ID), SiteStream, token), Step: &api.Step{
		Hold: holdOf(r), Place: &api.Place{Number: r.Next}, Name: "n", Kind: api.StepKind_STEP_KIND_COMMIT,
		Compensating: compensating, Result: g.pad(token), Sent: appendToken(g.Route(), SentStream, token),
	}}
}

// Swap is the next step of a held run's main line: a commit at a route that succeeds unless a new key has been put by then.
func (g *Generator) Swap(r rows.Run, route string) (c *api.Command, key string) {
	token := g.token("step")
	key = "{" + route + "}" + token
	return &api.Command{
		Conditions: []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: key, Version: new(uint64(0))}}}},
		Effects:    appendToken(route, SiteStream, token),
		Step:       &api.Step{Hold: holdOf(r), Place: &api.Place{Number: r.Next}, Name: "n", Kind: api.StepKind_STEP_KIND_COMMIT, Result: g.pad(token)},
	}, key
}
