package api

import (
	"slices"
	"strings"
)

// MayLeadToRun tells whether an effect may start a run, at once or as a job.
func (x *Effect) MayLeadToRun() bool {
	return x.GetStart() != nil || x.GetSignal().GetStart() != nil || x.GetPush() != nil
}

// IsKeyedStart tells whether a command may lead to a run, and has a key under which it can be sent again after a loss:
// an idempotency key, a transaction's, or that of a signal or an update with a start.
func (x *Command) IsKeyedStart() bool {
	hasKey := func(e *Effect) bool {
		s := e.GetSignal()
		return strings.HasPrefix(e.GetPut().GetKey(), OncePrefix) || s.GetStart() != nil && (s.Key != "" || s.UpdateId != "")
	}
	return slices.ContainsFunc(x.Effects, (*Effect).MayLeadToRun) && (x.IdempotencyKey != "" || slices.ContainsFunc(x.Effects, hasKey))
}
