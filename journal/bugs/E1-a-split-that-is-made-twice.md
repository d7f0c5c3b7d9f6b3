# E1: a vouch that gave up a split destroyed partitions that nobody had vouched for

Found by a tester of the core, on real processes.

## How it showed

A partition was split three times, and one replica of each new half moved to a fourth node. Two nodes came back with disks from before the splits, and were vouched for without the third.
One new half then served old values beside its sound survivor. Two others, of which only one replica had lost anything, never had a leader again.

## Cause

The parent had lost its forks, so it logged them again. Each founded the new half a second time, proven, with the first members' ids and a term of the new era, which beat the true one's.

## Fix

A leader knows that it repeats a split if the layout has that as over. If the new half also has a node outside the parent's voters, the leader gives the slots up in a plain entry, and founds nothing.
The nodes that lack the new half then start it empty. It goes on if it has a majority, and otherwise waits for `cluster recover`, which takes its survivor.

**Why that is safe.** Founding nothing can only cost a wait, or the parent's old copy of those slots. The choice is in the entry, so all replicas make the same. It is never made at a first split, since
that is over only once its replicas have applied the fork. And it is not made for a new half that a recovery has made anew, whose heir may be this very fork.

A new half that has stayed on the parent's nodes is still founded again. The same disks have lost it, and the same nodes are silent, so the vouch holds for it as for the parent, and the parent's old copy is all that is left. `vouch --all` now says so.

## Test

`TestAVouchThatGivesUpASplitLeavesItsNewHalfAlone` in the simulator, with the mutant `child-is-founded-twice`.
In the case that first showed it, the two halves with a sound majority now have every write. The third, which has lost two disks of three, waits for a recovery. That script counts the wait as a failure.

## Cost

None in format. If every node of such a new half that has a copy is gone for good too, only a backup brings its slots back.

## Relatives

The rule goes by the leader's layout. If only silent nodes know that the new half has moved, it is founded again.
