# WY1: hanging branches kept a limit's room from a child

An independent test of [GO26's fix](GO26-abandoned-code-killed-without-end.md) found that a TypeScript parent with eight hanging calls
kept its room for over a minute, while it waited for a child that needed that room.

**Cause.** Each branch let go of the run in one back-off of four, by its own count. They hardly ever did so at once.
Go and Python passed the same check. There each abandoned attempt ends its activation.

**Fix.** In one activation, only one branch keeps the run beside its abandoned code.

**Test.** "a run with many hanging branches is still let go now and then", in `sdk/typescript/test/left-running.test.ts`.
Without the fix, none of three runs had ended after 70 s.
