# RD4: a deploy behind a version blocked a failed parent for good

Found by a recorded fault test. A parent failed and canceled its child. Its first compensation conflicted in another partition, after
its worker had left. Newer code then took a new path past the failure, was blocked, and had shut the older code out.

**Cause.** Only `Unsettled` kept the version, and a yield cleared that. The refused step's stamp was dropped at the next claim.
The blocked step had raised `NeedsVersion`.

**Fix.** No claim raises the version of a run that has failed and canceled its children, until a compensation is in its history
(`keepsPathOfFailure`). A step past the failure raises nothing.

| option | why not |
|---|---|
| Keep the version for as long as `hasFailedUnrecorded` holds. | That is for ever, so a later compensation could not be mended behind a version. |
| Keep it for every run that has begun to compensate. | One without children has done nothing yet, and may rightly go on. It would never get a new version again. |
| A flag on the run. | The history says the same, and is read only when such a run meets newer code. |

**Left.** A run that format 12 has blocked so has lost its version, and needs a cancel.

**Tests.** `TestARunKeepsThePathOnWhichItFailedUntilItHasCompensated`, `TestAStepPastAFailureDoesNotShutOutTheOlderCode`.
