# FE2: a child that read its ended parent's result held up a refund for good

Found by an independent test of workflows, on real processes. It showed for 33 to 48 of 500 orders.

**Cause.** The child got a remnant that watched its parent's scope, and stayed in that very scope for the remnant.

**Fix.** [Rule 1](../design/four-rules-for-runs.md). A watch never keeps its own run in a scope.

**Test.** `TestAChildThatReadsItsEndedParentsResultHoldsUpNoRefund`.
