package limit

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// These are for the view of a job or run, which keeps the permits in that row, in the order in which
// they were asked for. Only the last can be waiting for its grant.

// Work is a queue's job or a workflow's run.
type Work struct {
	Queue, Workflow string
	Job             uint64
	RunID           string
	Slot            uint32
	// Key and Priority give its place in a gate's line.
	Key      string
	Priority uint32
	// Recalled is true of a job that has had to give its permits back unused, and only once.
	Recalled bool
}

// Ask asks for the first permit that the work needs and lacks, unless it is Asking already.
func Ask(tx *state.Tx, permits []*viewpb.Permit, w Work) []*viewpb.Permit {
	if !tx.Limited() || Asking(permits) {
		return permits
	}
	for _, key := range [...]string{w.Key, ""} {
		scope := state.Borrow[api.LimitScope](tx)
		scope.Queue, scope.Workflow, scope.Key = w.Queue, w.Workflow, key
		rule := ruleFor(tx, scope)
		good := func(p *viewpb.Permit) bool {
			return p.Scope.Queue == w.Queue && p.Scope.Key == key && p.Version >= rule.Version
		}
		if rule.Limit == nil || slices.ContainsFunc(permits, good) {
			continue
		}
		// After a change of rules it may have this permit already, or one that must come after it.
		permits = returnFrom(tx, permits, func(p *viewpb.Permit) bool {
			return p.Scope.Queue == w.Queue && (key != "" || p.Scope.Key == "")
		})
		ask := &viewpb.LimitMessage_Ask{
			Scope: scope, Asker: &viewpb.Asker{Slot: w.Slot, Job: w.Job, RunId: w.RunID, Ask: tx.Next()},
			FairnessKey: w.Key, Priority: w.Priority, Version: rule.Version, Recalled: w.Recalled,
		}
		sendAsk(tx, ask)
		tx.Create(askKey(tx, ask.Asker), ask)
		return append(permits, &viewpb.Permit{Scope: scope, Ask: ask.Asker.Ask})
	}
	return permits
}

// TakesRoomOf tells whether one of the permits counts toward a concurrency that a run with this workflow and key must pass.
func TakesRoomOf(tx *state.Tx, permits []*viewpb.Permit, workflow, key string) bool {
	return slices.ContainsFunc(permits, func(p *viewpb.Permit) bool {
		return p.Scope.Workflow == workflow && (p.Scope.Key == "" || p.Scope.Key == key) && ruleFor(tx, p.Scope).Limit.GetConcurrency() > 0
	})
}

// BoundsRuns tells whether there is a limit on the concurrency of a workflow's runs with this key, or without one of all its runs.
func BoundsRuns(tx *state.Tx, workflow, key string) bool {
	return tx.Limited() && ruleFor(tx, &api.LimitScope{Workflow: workflow, Key: key}).Limit.GetConcurrency() > 0
}

// Asking tells whether the work waits for a grant.
func Asking(permits []*viewpb.Permit) bool {
	return len(permits) > 0 && permits[len(permits)-1].Ask != 0
}

// HeldBy is the limit that the work waits for, or nil.
func HeldBy(tx *state.Tx, permits []*viewpb.Permit) *api.Limit {
	if !Asking(permits) {
		return nil
	}
	return shownLimit(tx, permits[len(permits)-1].Scope)
}

// Accept puts a grant in the place of its ask. It reports false if the work no longer waits for it.
func Accept(permits []*viewpb.Permit, grant *Grant) bool {
	last := len(permits) - 1
	if last < 0 || permits[last].Ask != grant.Asker.Ask {
		return false
	}
	if grant.Permit != nil {
		permits[last] = grant.Permit
	}
	return true
}

// Use is for the moment at which the work is handed out.
func Use(tx *state.Tx, permits []*viewpb.Permit) {
	for _, p := range permits {
		if p.Unused {
			p.Unused = false
			send(tx, gateSlot(tx, p.Scope), &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Used{Used: p}})
		}
	}
}

// Return gives up all permits, and returns the empty list.
func Return(tx *state.Tx, permits []*viewpb.Permit) []*viewpb.Permit {
	for _, p := range permits {
		giveBack(tx, p)
	}
	return nil
}

// Withdraw gives up a run's own permits, and leaves those of the job that it came from.
func Withdraw(tx *state.Tx, permits []*viewpb.Permit) []*viewpb.Permit {
	return returnFrom(tx, permits, func(p *viewpb.Permit) bool { return p.Scope.Workflow != "" })
}

// returnFrom gives up the first permit that matches, and all after it.
func returnFrom(tx *state.Tx, permits []*viewpb.Permit, first func(*viewpb.Permit) bool) []*viewpb.Permit {
	i := slices.IndexFunc(permits, first)
	if i < 0 {
		return permits
	}
	Return(tx, permits[i:])
	return permits[:i]
}

// giveBack leaves an ask in its line. Nobody will accept its grant, which then goes back too. A dismissal has no permit.
func giveBack(tx *state.Tx, p *viewpb.Permit) {
	if p != nil && p.Ask == 0 {
		send(tx, gateSlot(tx, p.Scope), &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Returned{Returned: p}})
	}
}
