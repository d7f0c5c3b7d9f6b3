# The bookings in Python and TypeScript charged for orders that they could not carry

An independent test of the examples gave the lead. Python's charged for three legs and reserved two. Both charged for an order
without a truck, and a negative load made room on its truck.

**Cause.** They lacked the check that the booking in Go begins with.

**Fix.** Such an order fails before any step.

**Test.** `test_an_order_that_cannot_be_carried_is_not_charged` and `sdk/typescript/test/booking.test.ts`.
