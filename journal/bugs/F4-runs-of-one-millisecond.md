# A page of runs had no bound

Found by a tester of the clients, on real processes and with no fault.

## How it showed

A batch of runs has one time of creation. With 1,000 results of 10 KB, `Workflows/List` with a limit of 5 answered with all of them, which is more than a gRPC client takes. With 200 results of 900 KB it was never answered.

## Cause

The token of a merged page was only a time, so the runs of one millisecond could not be parted.

## Fix

Runs are ordered by time and then by id, as in each partition's index, and the token has both (`api.RunsPage`).

## Test

`TestRunsOfOneMillisecondAreListedOverSeveralPages`.

## Cost

Protocol: a page token from before the change is refused as invalid, and the list must begin again.

## Relatives

The Go SDK and the command line use the same list. TypeScript keeps a token for each partition, and was not affected. Jobs were mended [in the same way](X10-H11-pages-from-many-partitions.md).
