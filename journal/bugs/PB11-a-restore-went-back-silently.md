# PB11, AR7: a restore went back further than it said

Found at `f3fb8e5f` by independent tests of backups.

## How it showed

The status showed one span across an outage of the shipper, and a restore into it lacked 45 s. The advice after damage led to a bare base.

## Cause

Marks were joined by their numbers, and nothing compared the result's time with `--at`.

## Fix

A mark notes the last long pause, at which the status ends a span. A restore that gives up instants names them, and needs `--accept-loss`. `--at` also takes a plain backup. The status does not show pauses between marks of earlier releases, though a restore notices them.

## Test

`TestAnOutageOfTheShipperIsAGapInTheStatusAndForARestore`.
