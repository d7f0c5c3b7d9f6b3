# GO12: A handler that was paused for less than its lease works on for seconds beside the job's next holder

Found by a test of the Go consumer from outside. A handler worked on beside the job's next holder.

**Cause.** The first extension got two thirds of a lease, however late it began.

**Fix.** Each gets what is left.

**Test.** `TestAHandlerGetsNoMoreTimeThanIsLeftOfItsLeaseAfterAPause`. The outside reproduction was not run, for want of `nft`.
