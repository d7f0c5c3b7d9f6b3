# US12: the recipe for handling records once skipped payments after a recovery

A test of the guides' recipes found it. Three payments survived, and their bookings did not.

**Cause.** It tested only for an offset below the next.

**Fix.** At a gap it first books the missing records.

**Test.** `TestBookingCatchesUpAtAGap`.
