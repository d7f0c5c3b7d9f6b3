package generate

import (
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// UpdateToken is that of every tame update's payload.
const UpdateToken = "update"

// selects tells whether the format has selects, updates and races.
func (g *Generator) selects() bool { return g.Format > format.Oldest }

// signalOrUpdate gives an update one of a few ids, so that many are repeats.
func (g *Generator) signalOrUpdate() *api.Signal {
	if n := len(g.refused); n > 0 && g.OneIn(3) { // Its sender tries once more, and its id may have another run by now.
		s := g.refused[n-1]
		g.refused = g.refused[:n-1]
		return s
	}
	s := g.signal(g.runID())
	if g.selects() && g.OneIn(2) {
		s.UpdateId, s.Payload, s.Key, s.BeforeStart = fmt.Sprint(s.Name, g.IntN(12)), g.pad(UpdateToken), "", false
	}
	return s
}

// answers are for some of the updates in a run's history, and carry the token of their step.
func (g *Generator) answers(r rows.Run, token string) (sent []*api.Effect) {
	for _, e := range r.Events() {
		if e.UpdateId != "" && !g.OneIn(3) {
			answer := &api.AnswerUpdate{Name: e.UpdateId[:1], UpdateId: e.UpdateId, Result: g.pad(token)}
			if g.OneIn(3) {
				answer.Result, answer.Failure = nil, &api.Failure{Details: answer.Result}
			}
			sent = append(sent, effect(answer))
		}
	}
	return sent
}

// makeSelect gives a wait sources in place of its signal or its child.
func (g *Generator) makeSelect(wait *api.Wait, children []*api.Event) {
	wait.Signal, wait.ChildRunId, wait.ChildUid = "", "", ""
	for range 1 + g.IntN(4) {
		source := &api.Source{Signal: Pick(g.Dice, "s", "t")}
		if len(children) > 0 && g.OneIn(2) {
			record := Pick(g.Dice, children...).Effects[0]
			source = &api.Source{ChildRunId: record.Name, ChildUid: record.Uid}
		}
		wait.Sources = append(wait.Sources, source)
	}
}
