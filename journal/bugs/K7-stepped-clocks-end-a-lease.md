# K7: wall clocks that were set forward during a restart gave a job a second holder

Found by the review of the whole system at `83aab9c`.

## How it showed

A job was leased for five minutes. The nodes restarted with their wall clocks ten minutes further on. Under a second into the lease, a second consumer got the job.

## Cause

A new leader added to the steady clock whatever the wall clocks said had passed since the last entry. Clocks that were set forward look just like an outage.

## Fix

The steady clock counts only what a monotonic clock has seen. So that an outage without a reboot still counts, as in `storm.json`, a replica's monotonic clock now counts from the machine's boot,
and before each write the witness notes when the newest entry arrived. Log time gains that time too, and so no longer trails after such an outage if a clock is slow.

## Test

`TestWallClocksThatAreSteppedForwardEndNoLeaseEarly` on nodes, and `TestWallClocksThatAreSetForwardWhileAllNodesAreDownShortenNoLease` in simulated time.
`TestTotalOutageCountsTowardLeases` demanded that a power cut count, which is the bug. It now kills the nodes, with the same limits. Two tests that need log time to trail now erase the witness's time of arrival.

## Cost

After a power cut of all replicas, a restore, or a restart without a witness, a lease runs for what was left of it. The same goes for the time before a new leader received the last entry, if it caught up late.
In simulated time, a kill of all nodes for 20 s now loses 20 ms of steady time. The witness's mark is three words longer, and is stored once more for each write.
One run of `storm.json`, with `--rate 300 --nodes 3 --partitions 2 --workers 1` on four shared cores, passed its audit, and had drained its 500,000 leases 48 s after the outage.

## Relatives

- A consumer group's leases and a rate limit's allowance are on the same clock, and are mended with it.
- Workers' leases never had the fault.

## Review

A second reader checked the changed tests. No test was left for a long power cut, so `TestAPowerCutOfAllNodesCountsTowardLogTimeButNotTowardLeases` keeps the old fault and the old limit for log time.
The planted bugs that end a lease or a timer early, or count retention on log time, are still caught.
