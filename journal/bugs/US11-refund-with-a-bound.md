# US11: the guide's transfer could be refused its refund

A test of the guides' recipes found it. The payer was paid meanwhile, and the amount ended in neither account.

**Cause.** The refund had the deposit's upper bound.

**Fix.** It has none.

**Test.** Only the reproduction shows it. The example has no test with a payment in between yet.
