# KO31: a store that was out for a minute left a gap

Found at `f3fb8e5f` by a reading of the archive.

## How it showed

At 10 MB/s, the default log lasted a minute.

## Cause

The nodes did not know of the archive.

## Fix

The shipper tells every node how far it has come, every five seconds, and replicas keep the rest within their share of the disk. That is only in memory and ends after a day, so a shipper that has gone costs nothing for long. Marks are still not pruned while bases fail.

## Test

`TestAStoreThatIsDownForTooLongLeavesAGapAndStopsNothing`.
