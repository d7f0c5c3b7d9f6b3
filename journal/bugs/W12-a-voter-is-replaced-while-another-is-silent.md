# W12: a working voter was replaced while another member was silent

Found by `TestAnyHistory`, whose seeds are random, in one run.

**How it showed.** In the model of the controller, a split waited for a node that could not save the layout. Its replica was moved away while another member of the group was silent, so the group had to copy a replica with no voter to spare.

**Cause.** A replica that has stalled an operation is replaced whatever the others' state, since it is of no use. One that only cannot save the layout still votes.

**Fix.** Such a replica is replaced only while all members are well.

**Test.** `TestAVoterThatCannotSaveTheLayoutIsKeptWhileAnotherIsSilent`. `TestAnyHistory` is unchanged, and passes the failing case and 6,000 more.

**Cost.** Such a split waits until the silent member is back, or has been replaced.
