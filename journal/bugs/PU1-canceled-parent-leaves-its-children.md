# PU1: a canceled parent was compensated while its children went on

**Problem.** A payroll withdrew 300, started three children that each paid 100, and waited for them in turn. After a cancel it
refunded 300, and two children then paid 200. A failure of the parent did the same, and a terminate reached no child at all.

**Cause.** `cancel` passed on only through open waits, and a loop has one at a time. Nothing else tied a child to its parent.

**Options.** Canceling every child is enough for the reproduction, but not for its kind: a child in another partition, or in the
middle of a call, can still pay after the refund. So compensations also wait for the children's ends.
[The design](../design/children-end-with-their-parents.md) has the alternatives.

**Tests.** `scope_test.go` in the view crosses 13 kinds of child with 7 ends of a parent, in one partition and in two. The story
`children` plays the rule with each SDK. The simulator requires that no compensation is recorded while a child is still going.
