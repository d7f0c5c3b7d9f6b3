package history

import (
	"slices"
)

// expectedCodes are the errors that a well-formed request may meet.
var expectedCodes = []string{"", "conflict", "lease_lost", "not_found", "wrong_status", "overloaded", "unavailable"}

func (c *checker) checkProbes() {
	for _, op := range c.ops {
		switch op.Kind {
		case Isolated:
			c.hold(Minority, op.Outcome != Done, "a node that was cut off served a request", op)
		case Comeback:
			c.hold(CatchesUp, op.Outcome != Done || op.Value == op.Expect, "a node answered from its lost disk", op)
		}
		if !slices.Contains(expectedCodes, op.Code) {
			c.fail(Honest, "a good request got an error that no fault excuses", op)
		}
	}
}

// checkCalm excuses only the requests whose own deadline was short.
func (c *checker) checkCalm() {
	for _, calm := range done(c.ops, Calm) {
		for _, op := range c.ops {
			if op.Kind != Calm && op.Call >= calm.Call && op.Call <= calm.Return {
				c.hold(Seamless, op.Hurried || op.Code != "unavailable" && op.Code != "overloaded", "a request failed during a split without faults", op)
			}
		}
	}
}
