# Tests replaced for format 13: the last changes

Read by a second reader, a model, which wrote none of these changes. It ran no mutants.

| change | verdict |
|---|---|
| `TestARepeatToABucketMovesOnlyWhatIsNewAndARestoreReadsItOnce` lets the second backup read the server's copies once | Confirmed. The old bound forbade the check that `TestRotInOneBackupReachesNoLaterOne` needs. All other bounds are the same. |
| `takeAs` begins again when it is overtaken | Confirmed. That loop was in `Begin`, and no other error is retried. |
| `TestAPruneMakesRoomInAFullStore` kills at call 15 | Confirmed. `Next` adds one listing, so it is the same point. |
| `TestMoreRunsThanOneBulkActionCanNameAreAllTakenAndNoOther` | Stricter about old runs, but a run that starts later was spared only in a test of 60. **Restored** at this size. |
| `TestABookingAllocatesLittle` leaves out the worker's questions before a late call | Confirmed, though narrower: the limits are the same, but nothing bounds what such a question allocates in the worker. `TestACallThatFollowsHomesAnswerPromptlyAsksNothing` would notice a question before every call. |
| `TestHundredsOfWaitsDoNotFillAnHTTP2Connection`, with 599 waits and not 1,000 | **Less is demanded**, since the product's limit went from 10,000 to 600. It tests the documented limit exactly, in an eighth of the memory. Neither the old test nor that limit was released: `c0b31c01` froze at 250. 600 waits still hold up a connection. |
| `TestCallsThatFitThePoolInLotsFitHoweverManyAreSent` | Confirmed, and stricter: connections are full as before, with larger bodies, and the lobby must be empty afterwards. |
| The simulator's load opens calls, and cancels and then terminates | Confirmed. Each older kind of meddling is as likely as before, and no audit changed. Workers that do not open their calls are played only before format 12. |
| Two mutants point at `TestAFollowerThatFoundsAMemberTwiceBreaksNoPromise`, and others have new seeds | Confirmed by reading. The older story has the same steps, and no mutant was dropped. |
| `TestKillsAtAForkLeaveBothHalvesToAMajority` bounds its messages | Stricter. |
| A set that merges duplicates is refused, in one assertion of TypeScript and one of Python | Confirmed: the changelog has that rule. FX1's two cases are ordinary tests in both. |

## The audit of tenders

`auditTenders` [excused a letter](tests-replaced-for-format-13-refunds.md) for any tender that was sent a terminate. It describes such a tender, and wants
one letter if it has a mark, and otherwise none. With a letter, it must have ended as terminated, be marked as in doubt, and have the letter's uid.
Seeds 1 to 48 pass, and 1, 4, 32 and 34 have such a letter. No seed, limit or load changed. Nobody else has read this change.

## Lists that a type reshapes

34 hand-made cases were tried against the mend of [FX1](../bugs/fixes-of-values-in-format-13.md).

| find | state |
|---|---|
| **Wrong refusal.** Rows that each have a set, or sort a list, passed for rows that had moved: `[[2,1,3],[3,2]]` as `list[set[int]]`. | Mended in both SDKs, with tests. The order of an inner list is no sign of a move. |
| TypeScript took 6 s to refuse 5,000 sorted rows of different shapes, since it made all pairs first. | Mended: 0.2 s. To accept such rows is still quadratic. |
| Wrong refusal. Rows are reordered and changed, and only some have an optional field, as in a `frozenset` of models with times that another SDK has spelled. | Left, as the design says. It loses nothing. |
| Wrong refusal, in TypeScript. A schema makes a default row of a null, and changes other rows too. | Left. |
| **A loss**, in TypeScript. A schema sorts rows, changes every value that tells them apart, and drops a field from one that it adds to another. | Left. No value shows the move. |
| A loss, in TypeScript. A schema drops one item and adds another. | Left. It looks like a changed value, which is allowed. |

## Three commits, by reading

| commit | verdict |
|---|---|
| `140b91f7`, the wait for terminated children | Gated: both callers ask for format 13. No mistake found. Only eight earlier scopes are passed on, so a longer chain waits for the rest only as for calls. |
| `9ffd678f`, a job that is popped twice | It changes no view. Go and TypeScript agree. No mistake found. |
| `0b312a59`, a pause of a blocked run | Gated in `troubleToKeep`. A description still gives the pause's reason. No mistake found. |

## Two more, by another reader

A model that wrote neither change read these, and ran them at `0e9c1ae0`.

| change | verdict |
|---|---|
| `TestAPowerCutAfterAKillBreaksNoPromise` plays seeds 1 to 6, and not 1 and 2 | Stricter. The first two seeds, the story and the audit are the same, and every other story keeps its two. It passes. With `restart-trusts-the-cache` planted, seeds 1 to 3 pass and seed 4 fails, so a change of the product may move the catch out of the six again. Only a hunt would show that. |
| Python's test of a certificate with a byte order mark left in `621cd9e1` | Stricter. The next commit, `57e0ba33`, has it as the form `marked` of `TestEverySDKTakesACAFileAsItWasIssuedAndSaved`, with the same cluster, bytes, request and expected message. That adds five forms and two SDKs, and passes. |
