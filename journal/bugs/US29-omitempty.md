# US29: `omitempty` erased a stored zero

Found by an independent test of a deploy. A credit limit of 0 became no limit.

**Cause.** Every reader was assumed to take an absent field for zero.

**Fix.** [The rule for writing back](../design/writing-back.md) refuses that.

**Test.** `TestAZeroThatWouldBeLeftOutIsRefused`.
