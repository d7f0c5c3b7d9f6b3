# PY6: after a restore, a child's payment got a new key

**Problem.** A booking was restored from before its approval, and took one step more before it started the child that pays. Its
own calls kept their keys, and the child's did not, so the customer was charged twice.

**Cause.** A run's keys come from the origin of the step that starts it, and that had the step's number in it. The same held for a
start, a signal with a start, and a push with a run id, from a commit or from its outbox.

**Options.** They were compared by reading, and only the last was built.

| option | why not, or why |
|---|---|
| The worker sends the step's name and occurrence, as it computes them for a call | Each SDK needs it, and a run that passes between an older worker and a newer one would give two keys. |
| The view counts the events of that name | Any remote commit may become a visit and then start a run, so every one would have to read the whole history. |
| No count, and `unusedOrigin` tells two starts of one id apart | Once the first run's retention is over, the second would get its keys. |
| A count for each run id that is started | Home does not know which ids a visit will start. It does know a child's, so children have this. |
| **The view keeps an 8-byte label for each step that has started a run** | No SDK changes. A run that starts none has no labels, and pays three bytes of its row for the flag that chooses the rule. |

A run that began before format 6 keeps the old rule, since a lost history may have used those keys.

**A count for each id after all.** At first, commits of one name were counted together. So if one of them started a run in only one
of the two histories, all later ones gave other keys, where format 5 had given the same. The run now keeps a mark for each start,
and a request takes along the ids that its label has started in its site's slot, which serves a visit too. That list is empty for most steps.

**What is left.** Above 1,024 such ids the list would be too heavy, and the starts are counted together again. A job without a run id gets another id after a loss, and so other keys, as before.

**The rule goes with the origin.** At first a run chose its rule when it began. A job in a backup of format 5 then began under one rule
in the lost time and under the other after the restore, and its child charged twice with no pause. All 56 pairs of a way to begin and a way to start showed it.

| option | why not, or why |
|---|---|
| A flag beside each origin | Five kinds of row and message would carry it, and one that is forgotten changes keys in silence. |
| The old rule for each run that has a `Repetition` | It changes the keys after every loss within format 6. |
| **A prefix of 8 bytes on the origin, which is not hashed** | It goes wherever an origin goes, and rows of format 5 lack it. A step has its run's. |

A request and a schedule's time have no row, so they go by the time of the raise. If the raise is itself lost, nothing can tell when it was. An old
schedule therefore keeps the old rule for a week more. For ever would be consistent, but would leave this bug in each schedule that is never changed.

**Tests.** `origin_test.go` in the view has eight ways to start a run, and compares the old rule with the views of format 5.
`restore_test.go` in the conformance suite restores a backup under each SDK.
