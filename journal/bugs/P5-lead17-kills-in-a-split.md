# P5, lead 17: plain kills in a split left the new half down

Found by the review of the whole system at `83aab9c`.

## How it showed

One node of three died, and a second was killed between logging a fork and making the child's folder. It came back at once, with its disk and its witness.
The child had no leader until the dead node returned (P5). A follower that passed the fork by snapshot waited in the same way, without having been killed at all (lead 17).

## Cause

A founder was born proven only if the fork lay beyond the end of its parent's log at the last start. That cannot tell a fork that was logged from one whose member has voted. A blank member was never born proven.

## Fix

The right to be born proven is handed from the parent's witness to the child's, and the child's first start uses it up (`Offspring.claimBirthright`).

1. The parent's witness has `Founded`, an index above which this member has founded nothing. After doubt that is the floor or the end of the log, as before.
2. A founder has the right if its parent is proven and the fork is above `Founded`, or if the child's witness has an `Unopened` mark.
3. A founder with the right stores an `Unopened` mark in the child's witness. Then any founder raises the parent's `Founded`. Only then is the folder made.
4. A replica replaces its mark before it votes or acknowledges anything, whether it is proven or resumes from doubt.

**Why a member that is born proven has promised nothing.** Suppose that it has, on this machine and in this boot. Then it had a folder, so by 3 `Founded` had reached the fork, and by 4 the `Unopened` mark is gone.
`Founded` never falls, and only a founder with the right stores such a mark. So neither half of 2 holds. Both halves rest on what a witness says, and never on its silence, so a witness that forgets costs only a wait.

If it promised something in an earlier boot, no `Unopened` mark is left from then, and the parent has been in doubt since. Its floor holds every committed entry, and so the fork.

If it did so on another machine, it was in doubt there and claimed an [incarnation](K1-folder-left-behind.md). The member that is founded here has none, and is a folder left behind like any other.
It must not answer before a leader has accepted it, so a newborn now counts as accepted only if its parent does.

**Why no kill loses the right.** Before the first store of 3 the parent has it, and from then on the child's witness does, until the folder is there and has been opened.

A member that is founded late is thus the same as one that was founded before the kill and started late. A blank one is a member that lags, and still helps to elect no log that ends before the fork.
One thing differs: its node may meanwhile have had the child as a new member, and have deleted that folder. So a member that has applied nothing since its birth now reports that it
[may stand in for a deleted folder](../design/old-disks.md#when-the-nodes-change), proven or not.

## Test

`TestAMajorityServesBothHalvesAfterKillsInASplit` has real processes. In `replica`, `TestAKillAtAnyStepOfAForkLeavesAMemberThatNeedsOnlyAMajority`, `TestABlankFounderNeedsOnlyAMajority` and
`TestASnapshotAtTheForkItselfFoundsAMemberThatNeedsOnlyAMajority` fail without the fix, and `TestAParentThatStillMatchesItsWitnessFoundsNoSecondMemberThatIsTrusted` guards the other side.
The simulator plays `TestKillsAtAForkLeaveBothHalvesToAMajority` and `TestAMemberThatIsFoundedTwiceBreaksNoPromise`. The mutants are `founding-is-not-noted` and `opened-child-is-born-again`.
Both survived the second story once format 13 had shifted its two seeds: it showed them in only 4 seeds of 6, since a parent that logs anything just after the fork gives
the old disk away. Choosing a follower was not enough (4 and 5 of 6). `TestAFollowerThatFoundsAMemberTwiceBreaksNoPromise` also holds the clients back until the fork, and shows each in 10 of 10.

## Cost

The witness has two more fields. No sync and no message is added.

## Relatives

- The parent no longer clears its witness before it founds a blank member, so a kill during that snapshot leaves the parent proven too.
- After a reboot in the middle of a split, the new half waits for all its nodes, as any group does.
