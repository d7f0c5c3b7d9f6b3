# US1: the booking example kept a canceled booking's money

A tester who followed the manual found it. The gateway charged and lost its answer, and the shipper canceled.

**Cause.** Only the capacity was compensated, in all three languages, and the gateway had no refund. The tutorials had no
compensation for `ship` either.

**Fix.** A refund is registered before the charge. It names the order, since it cannot know the charge's key, and it closes the
order, since a charge that has timed out may still arrive. A booking that is not canceled takes the same steps as before.

**Test.** `TestABookingKeepsMoneyAndPalletsOnlyIfItIsPaid` and `TestAChargeThatArrivesAfterItsRefundIsDeclined`.
