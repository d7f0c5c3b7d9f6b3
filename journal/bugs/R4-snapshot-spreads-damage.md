# R4: a snapshot carried one disk's damage to a sound replica

Found by the review of the whole system at `83aab9c`.

## How it showed

A block of the sender's disk went bad after its snapshot had been checked. The receiver installed it, and two replicas of three were damaged in the same place.

## Cause

A chunk's checksum is made from the bytes as they are read for sending. The offer has each file's sum, but the receiver compared that only for files left from an earlier transfer.

## Fix

The receiver hashes each file as it comes. If the sum is not the offer's, it drops the transfer and tells the sender, which makes and checks a new snapshot, and so finds damage that lasts.
The sender now takes the sums of tables and blob files before its check and not after, or damage between the two would get a matching sum.

## Test

`TestDamageAfterASnapshotWasCheckedDoesNotSpread`.

## Cost

The receiver hashes what it fetches, off its loop, and the sender reads the store's few small files twice. Neither was measured. `Fetch` has a new field.

## Relatives

The check reads through the page cache. That can no longer spread anything: the receiver takes only the bytes that were summed, wherever they were read from. Damage under a good cached page is for the scrub to find.

## Review

A second reader saw the test fail without the comparison of sums, and tried nothing else against it.
