# M1: after a vouch that lost entries, a limit stayed shut for good

Found by three testers, each by themselves and on real processes: of the fix for [R5b](R5b-a-vouch-counts-as-a-loss.md), of the fixes to workflows, and of the operator's tools.

## How it showed

A job under a concurrency of 1 was acknowledged. The partition that counts for the limit went back to an older disk, and was vouched for. No job was handed out again.

## Cause

The gate had lost the permit's return, and its sender had long dropped that. A lost ask or grant left its work held in the same way. Only a recovery had gates count afresh and asks repeated.

## Fix

A vouch that has lost one of the limits' messages now does the same. To do so after every vouch would be simpler, but work that is under way then comes on top of the limit, and most vouches lose nothing.

So each partition numbers the messages that it sends to each slot of another. After a vouch all partitions send one more to each such slot. One that finds a gap tells all the others (`limit/gaps.go`).
At first only a partition that had been vouched for did so. One tester's script then still failed, since its group of one had gone on from the old disk by itself.
So does one that gets a number again. Its sender has lost the sending, and would return one permit twice, which a tester of this fix saw by reading.

A second vouch can lose the entry by which a partition began to count afresh. Its numbers then looked outdated, and its later gaps were ignored (lead 47).
So that mark now goes round the ring of partitions until it meets one that has it, and after each vouch every partition that has one sends it to the next.

## Test

`TestALimitLosesNoRoomAndNoWorkAtAVouch` loses a return, an ask, a grant and the sending of a return, and each fails without the fix. It also demands that the limit holds through a vouch that loses nothing.
`TestALimitLosesNoRoomAfterAVouchHasLostItsCountingAfresh` is for lead 47.

## Cost

A message of the limits that leaves its partition writes a row on each side, which was not measured. Those rows stay: at most two for each pair of a partition and a slot. Format: three tables, a message and a field.

## Relatives

A message that a partition sent to itself just before a split, and that the other half then loses in a vouch, has no number, and is not missed.
That was read from the code. Two tries on the views, with a return that was sent just before the split, lost no room.

The views' tests demand that a limit leaves no row behind when its work is done. They now leave out the three tables of these counts, which are meant to stay.
