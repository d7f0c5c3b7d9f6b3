# KN14: continue-as-new dropped compensations in silence

Found by a review of the known issues. A run charged, registered the refund, continued as new and failed, and nothing showed that no refund was made.

**Cause.** Compensations are closures of the history that is dropped, and home forgot that there had been any.

**Fix.** The run counts the generations that have dropped some. If it fails or is canceled, that is listed as `compensation_failed`.
The compensations are still not done.

**Rejected.** A refusal or a block would stop every sound loop whose rounds each have their own compensations.

**Test.** `TestCompensationsThatAContinueDroppedAreListedIfTheRunFails`.
