# Tests replaced for format 13: owed refunds and the console's actions

Read against `c0b31c01` by a second reader, a model.

| test | verdict |
|---|---|
| The open test that a handled failure of a compensation is not listed after a terminate, deleted | Sound. Its history is a case of `TestATerminateListsWhatTheRunWasUndoing`, which wants exactly one letter, in doubt. |
| Two tests that wanted `compensation_failed`, and want `in_doubt` | Sound: as exact as before. `TestFormat12ListsAndMarksAsItsReleaseDid` keeps the old reason. |
| The test that a discard without an answer is not called safe to repeat, replaced | Sound, and stricter: the repeat is made, and must spare new letters. |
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

## A reading of `99577907`

By another model, which wrote none of it. It compared the code with that of `c0b31c01`, and ran no mutants.

| checker | verdict |
|---|---|
| `verify/load/carts.go` | As strict: the file is the same. |
| `auditOwed` | As strict, but for the one letter that format 13 must write. It passes only for a run that ended as terminated, that the simulation had canceled, and with the run's mark and uid. `auditEnd` wants the terminate in the simulation's own record, and every other letter still reaches `auditSignal`. It does not compare the letter's reason with the mark. |
| `auditTenders` | As strict about updates, which is its promise, but **still weaker** about wrong letters. It excuses one for a tender that was *sent* a terminate, which may have been refused because the tender had completed. It looks at neither the status, the mark nor the uid. `c0b31c01` would have failed on such a letter. To close that, describe the tender, and want all three as `auditOwed` does. |

"No workload was changed" holds for that commit. `ec370481` has changed the simulation's: it meddles with half of the runs, not 40%, and a fifth of
that is a cancel and then a terminate. Each older kind of meddling is as likely as before: a tenth of runs each for a cancel and a terminate, and a
fifth for a pause.
