# Two queue names made `/metrics` fail for everybody

Found by the review of the whole system at `83aab9c`.

## How it showed

After pushes to two queues with chosen names, a node answered every scrape with 500.

## Cause

Prometheus's registry finds duplicate series by an unkeyed hash of their labels, and one duplicate fails the scrape.

## Fix

The node builds its families of metrics itself, with no registry. So no series can hide another.

## Test

`TestNoNamesThatAWriterChoosesKeepANodeFromGivingItsMetrics`.

## Cost

Nothing checks at a scrape that the node's own code gives no series twice.

## Relatives

`state.FlowOf` was such a hash too: see [lead 26](lead26-scrapes-flows-and-terminals.md).

## Review

A second reader read the change and ran its test.
