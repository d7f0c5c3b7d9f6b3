# Q8: after an outage, linearizable reads returned keys that had expired during it

Found by the review of the whole system at `83aab9c`.

## How it showed

Sixty keys had a TTL of 2 s, and two nodes of three stopped for 5 s. Of the reads that began after that, about 38 found their key.

## Cause

A query is judged at the time of the last applied entry. A round of heartbeats confirmed the leader before any entry had brought the present time.

## Fix

While the leader has applied no entry of its term, or something on an agenda is due, a linearizable read rides on the next entry, and the leader makes one if need be.
Reads are not judged by the leader's own clock, since a key could then come back after an election.

## Test

`TestALinearizableReadFindsNoKeyWhoseTimeCameAfterTheLastEntry`.

## Cost

While a deadline is due, which is often so on a partition with many timers, a linearizable read waits for a commit in place of a round of heartbeats. It then also waits out the pause of a backup's cut. This was not measured.

## Relatives

- Scans and reads of streams take the same path.
- Q10 is the same clock on an idle partition, where nothing is on an agenda.
- A transaction was safe, since the log judges its reads.

## Review

A second reader let 20,000 keys expire at once. A read of the last was answered rightly within two entries, long before the backlog was gone: `TestALinearizableReadWaitsForNoBacklogOfDeadlines`.
A full disk was not tried. It stops the replica, for reads as for writes.
