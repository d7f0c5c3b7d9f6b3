# Tests replaced for format 13: owed refunds and the console's actions

Read against `c0b31c01` by a second reader, a model.

| test | verdict |
|---|---|
| `TestAHandledFailureOfACompensationIsNotListedAfterATerminate` (open), deleted | Sound. Its history is a case of `TestATerminateListsWhatTheRunWasUndoing`, which wants exactly one letter, in doubt. |
| Two tests that wanted `compensation_failed`, and want `in_doubt` | Sound: as exact as before. `TestFormat12ListsAndMarksAsItsReleaseDid` keeps the old reason. |
| `TestADiscardWithoutAnAnswerIsNotCalledSafeToRepeat`, replaced | Sound, and stricter: the repeat is made, and must spare new letters. |
| Labels in three tests of the console, and the uid in `workflow.txtar` | Sound. |

## The checkers of fault tests

No seed, limit or workload was changed.

| change | verdict |
|---|---|
| The simulation's `sawEvent` spares an undo step that a terminate has recorded | As strict. `auditStep` still wants none of its effects, and `auditOwed` wants its letter. |
| `auditOwed` | It took the cluster's word that the run was canceled. It also asks the simulation's own record, and checks the letter's uid. |
| `auditTenders` allowed compensation letters in doubt | **Weaker**: any number, for any tender. It allows one, and only for a tender that was sent a terminate. |
| `verify/load/carts.go` passed over compensation letters | **Weaker**, and needless: a cart only waits, so it can owe nothing. The line of `c0b31c01` is back. |

In the 48 default seeds no planned run was left owing, so `auditOwed` there shows only that none is listed wrongly.
