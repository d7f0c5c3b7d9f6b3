package driver

import (
	"context"
	"slices"
	"sync"

	"keelson.dev/keelson/api"
)

// A transaction's reads are guesses until the log has judged them: a hint may be old, and a turn's value may never come to be.
// A command that is applied has its reads judged with it. Every other outcome must be put to Confirm before it counts.

// Reads has the conditions under which an attempt's reads are right. It may be looked at while the attempt still runs,
// which is needed for code that has outlasted its time-out.
type Reads struct {
	mu         sync.Mutex
	conditions []*api.Condition
}

// Add takes note of one read.
func (r *Reads) Add(condition *api.Condition) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.conditions = append(r.conditions, condition)
}

// Conditions gives those of the reads so far. A nil Reads has none.
func (r *Reads) Conditions() []*api.Condition {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conditions
}

// TurnTooLarge is the conflict after which a function must run again without a turn.
var TurnTooLarge = api.Errorf(api.Code_CODE_CONFLICT, "the command is too large with the value that it has read in turn")

// OverflowsByTurn tells whether a command was refused only because of a turn. A value that was read in turn has no version
// yet, so its condition carries all of it, and that counts toward the command's size. Any other refusal must stand, since
// on a busy key an attempt without a turn may never have its reads confirmed.
func OverflowsByTurn(cmd *api.Command, refusal *api.Error) bool {
	if refusal.GetCode() != api.Code_CODE_TOO_LARGE {
		return false
	}
	excess, values := cmd.SizeVT()-api.MaxCommandBytes, 0
	for _, condition := range cmd.Conditions {
		values += len(condition.GetKey().GetValue())
	}
	return 0 < excess && excess <= values && cmd.Check() == nil
}

// SkipsConditions tells whether a command may have been refused before its conditions were looked at.
func SkipsConditions(refusal *api.Error) bool {
	switch refusal.GetCode() {
	case api.Code_CODE_INVALID, api.Code_CODE_TOO_LARGE, api.Code_CODE_CROSS_ROUTE, api.Code_CODE_DENIED:
		return !refusal.ConditionsHeld
	}
	return false
}

// Confirm has the log judge an attempt's reads, and passes its turn, which may be nil. The error is a conflict if
// one of them was stale. Any other error means that there is no verdict.
//
// The attempt may have failed just because its reads do not fit into one command, so they are sent in as many as it takes.
// Reads that the log refuses to judge are passed over, since it would refuse those of every later attempt too.
func (d *Driver) Confirm(ctx context.Context, namespace string, reads *Reads, turn *Turn) error {
	defer turn.Pass()
	var routes []string
	byRoute := map[string][]*api.Condition{}
	for _, condition := range reads.Conditions() {
		route := condition.Route()
		if byRoute[route] == nil {
			routes = append(routes, route)
		}
		byRoute[route] = append(byRoute[route], condition)
	}
	for _, route := range routes {
		parts := slices.Collect(slices.Chunk(byRoute[route], api.MaxOperations))
		for i := 0; i < len(parts); i++ {
			conditions := parts[i]
			var own *Turn
			if turn != nil && !turn.passed && turn.line != nil && api.Route(turn.line.key) == route {
				own = turn
			}
			_, err := d.DoInTurn(ctx, &api.Command{Namespace: namespace, Conditions: conditions}, own)
			if half := len(conditions) / 2; half > 0 && Refusal(err).GetCode() == api.Code_CODE_TOO_LARGE {
				parts = append(parts, conditions[:half], conditions[half:])
			} else if err != nil && !SkipsConditions(Refusal(err)) {
				return err
			}
		}
	}
	return nil
}
