package fuzz

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// limitOf is nil if the scope has no rule.
func (p *partition) limitOf(scope *api.LimitScope) *api.Limit {
	var rule viewpb.Rule
	value, _ := p.Store.Get(rows.Key("limits").Bytes(scope.AppendKey(nil)...).In(state.WholePartition))
	rows.Must(rule.UnmarshalVT(value))
	return rule.Limit
}

// checkBacklogRefusal demands that the command is a client's, and adds to a backlog that has a bound.
// Another command of its entry may have lifted that since.
func (w *trial) checkBacklogRefusal(p *partition, c *api.Command, entry []*api.Command) {
	w.tally["backlog full"]++
	limitsChanged := slices.ContainsFunc(entry, func(c *api.Command) bool {
		return slices.ContainsFunc(c.Effects, func(e *api.Effect) bool { return e.GetSetLimit() != nil })
	})
	meetsBound := slices.ContainsFunc(c.Effects, func(e *api.Effect) bool {
		scope := &api.LimitScope{Queue: e.GetPush().GetQueue(), Workflow: e.GetStart().GetWorkflow()}
		return scope.Queue+scope.Workflow != "" && (limitsChanged || p.limitOf(scope).GetBacklog() != 0)
	})
	if c.Step != nil || !meetsBound {
		w.fail("backlog", "%v was refused", c)
	}
}
