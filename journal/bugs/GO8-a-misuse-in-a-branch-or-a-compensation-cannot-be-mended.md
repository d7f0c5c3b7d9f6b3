# GO8: A misuse of the SDK fails the run for good in a compensation, and cannot be mended in a `Parallel`

Found by a test of the Go worker from outside. A refund was never made, or mended code did not fit.

**Cause.** Only some endings were looked at for a misuse.

**Fix.** All pass through `ending.go`.

**Test.** `TestAMisuseBlocksItsRunWhereItIsAndMendedCodeGoesOn`.
