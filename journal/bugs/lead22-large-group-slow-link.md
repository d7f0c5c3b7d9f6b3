# Lead 22: a large group on a slow link never saved its positions

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

With 70 ms for each read of a stream's end, the check of a sync with 4,096 moved positions was refused as unavailable at every attempt. This was shown on the check alone, and not on a real link.
Suspected by an earlier review.

## Cause

The leader holds a sync for at most 2 s while it reads the ends, 64 at a time. Each attempt began again with the first.

## Fix

The leader remembers for 10 s how many of a sync's first positions have passed, under a hash of the sync. The client's next attempt goes on from there.

## Test

`TestTheCheckOfALargeGroupsPositionsGoesOnWhereItRanOutOfTime`.

## Cost

A hash of each sync that has positions. It was not measured.

## Relatives

The whole check must still fit into what is left of the member's lease. So a link that is slower yet needs a longer lease, which before did not help.
