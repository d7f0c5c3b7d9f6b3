# SE4: a bulk action that had run was called not applied

A test of the interfaces from outside lost packets for longer than runs were kept. `bulk signal` exited with 1, though the run had its signal.

**Cause.** The poll after the command found the action expired, and passed that `not_found` on. A stop did the same, in Go's driver and in TypeScript.

**Fix.** Once a command has applied, every later error has an unknown outcome.

**Test.** `TestABulkActionThatHasAppliedIsNeverCalledNotApplied`.
