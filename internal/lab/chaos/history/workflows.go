package history

import (
	"slices"
)

func (c *checker) checkRuns() {
	// The code is sound, and an old version never gets a run that needs a newer one. So a run can be blocked
	// only by a wrong history. Its end would not show that, since the next worker may be given the right one.
	for _, op := range done(c.ops, Blocked) {
		c.fail(RunsEnd, "a run was blocked", op)
	}
	for _, ops := range c.byName(Start, Ended) {
		began, maybe := 0, false
		for _, op := range ops {
			if op.Kind == Start {
				began += int(op.Number)
				maybe = maybe || op.Outcome != NotApplied
			}
		}
		ended := done(ops, Ended)
		if starts := done(ops, Start); len(starts) > 0 {
			c.holdOutcome(starts[0], len(ended) > 0)
		} else if !maybe && ops[0].Kind == Start {
			c.holdOutcome(ops[0], len(ended) > 0)
		}
		for _, op := range ended {
			c.hold(RunsEnd, began <= 1, "a run began twice", ops)
			c.hold(RunsEnd, slices.Contains(op.Values, op.Value), "a run ended in a way that it should not have", op)
		}
	}
}

func (c *checker) checkSteps() {
	steps := c.byName(Began, Recorded, Outside, Result)
	keyOwners := map[string]Op{}
	for _, ops := range steps {
		records, makers := done(ops, Recorded), 0
		for _, record := range records {
			makers += int(record.Number)
		}
		if len(records) > 0 {
			c.hold(StepsOnce, makers <= 1, "a step was recorded twice", records)
			for _, began := range done(ops, Began) {
				c.hold(StepsOnce, began.Call <= records[0].Return, "a recorded step ran again", records[0], began)
			}
		}
		calls := done(ops, Outside)
		for _, call := range calls {
			owner, used := keyOwners[call.Expect]
			c.hold(StepsOnce, call.Expect == calls[0].Expect, "a step's idempotency key changed", calls[0], call)
			c.hold(StepsOnce, !used || owner.Name == call.Name, "two steps share an idempotency key", owner, call)
			keyOwners[call.Expect] = call
		}
		for _, result := range done(ops, Result) {
			made := slices.ContainsFunc(calls, func(call Op) bool { return call.Value == result.Value })
			c.hold(StepsOnce, made, "a history has a result that no call returned", result)
		}
	}
	for _, sleep := range done(c.ops, Slept) {
		before, after := done(steps[sleep.Values[0]], Began), done(steps[sleep.Values[1]], Began)
		if len(before) > 0 && len(after) > 0 {
			c.hold(NeverEarly, after[0].Return >= before[0].Call.Add(sleep.Span-grain), "a timer fired early", sleep, before[0], after[0])
		}
	}
}

func (c *checker) checkBookings() {
	taken := map[string]uint64{}
	for _, ops := range c.byName(Booked, Charged) {
		charges := 0
		for _, booking := range done(ops, Booked) {
			if booking.Value == "paid" {
				charges++
				for _, truck := range booking.Values {
					taken[truck] += booking.Number
				}
			}
		}
		c.hold(Bookings, len(done(ops, Charged)) == charges, "a booking's charges do not match its status", ops)
	}
	for _, truck := range done(c.ops, Truck) {
		c.hold(Bookings, truck.Number == taken[truck.Name], "a truck's load is not that of its paid bookings", truck, taken[truck.Name])
	}
}

// checkCharges holds each charge to one key of its own. Those that workers of different versions have made count for deploys.
func (c *checker) checkCharges() {
	keyOwners := map[string]Op{}
	for _, attempts := range c.byName(Charging) {
		first := attempts[0]
		for _, attempt := range attempts {
			promise := Bookings
			if attempt.Number != first.Number {
				promise = Deploys
			}
			owner, used := keyOwners[attempt.Expect]
			c.hold(promise, attempt.Expect == first.Expect, "a charge's idempotency key changed", first, attempt)
			c.hold(Bookings, !used || owner.Name == attempt.Name, "two charges share an idempotency key", owner, attempt)
			keyOwners[attempt.Expect] = attempt
		}
	}
}
