# DV2: a flow of jobs that nobody popped starved another route

A reading of the limits' view found it. Beside 100 such jobs a second, a consumer got under 2 of its 10.

**Cause.** Each job had a turn of 50 ms. Even a turn of no time takes two round trips, so any turn can be outrun.

**Fix.** After a recall, a gate that has a selective consumer or has lost its patience dismisses up to 128 waiting jobs, with grants
that have no permit. They count as recalled, so each costs its consumer a round trip to the gate at the pop.

**Test.** `TestAFastFlowThatNobodyPopsStarvesNoOtherRoute`.
