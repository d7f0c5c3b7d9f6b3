package limit

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// JudgeBacklog gives a refusal if a queue or a workflow has no room for more work. count gives its backlog in this partition.
//
// A bound on a backlog needs no gate. Each partition keeps to the share of it that it has of the slots, since to ask
// another partition about each push would add load just when there is too much.
func JudgeBacklog(tx *state.Tx, scope *api.LimitScope, count func(tx *state.Tx, name string) int64) *api.Error {
	rule := state.Borrow[viewpb.Rule](tx)
	tx.Load(ruleKey(tx, scope), rule)
	bound := int64(rule.Limit.GetBacklog())
	kind, name := "queue", scope.Queue
	if name == "" {
		kind, name = "workflow", scope.Workflow
	}
	if bound == 0 || count(tx, name) < shareOf(tx, bound) {
		return nil
	}
	refusal := api.Errorf(api.Code_CODE_OVERLOADED, "the backlog of the %s %q is full: its bound is %d, of which partition %d may have %d: "+
		"try again later, or raise the bound", kind, name, bound, tx.Config().Partition, shareOf(tx, bound))
	refusal.BacklogFull, refusal.LeaderCommits = true, true
	return refusal
}

func shareOf(tx *state.Tx, bound int64) int64 {
	if api.SingleRoute(tx.Namespace) {
		return bound
	}
	slots := int64(tx.Config().SlotEnd - tx.Config().Slot)
	if tx.Sweeping() { // The counts still have work of the other half.
		slots = min(2*slots, api.Slots)
	}
	return (bound*slots + api.Slots - 1) / api.Slots
}
