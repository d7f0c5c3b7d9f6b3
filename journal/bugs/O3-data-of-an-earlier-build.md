# O3: data of an earlier build was misread

Found by the review of the whole system at `83aab9c`.

## How it showed

A folder or a backup from before flows said "format 1", as the present build did. Nodes accepted it, and panicked or hung when its first deadline came due. In a rolling upgrade, sound replicas were thrown away as damaged.

## Cause

Rows and rules changed without a new format, since nothing had been released. The saved data of format 1 was made anew each time, so no test noticed.

## Fix

The oldest and the newest format are both 2 now. `format.Check` refuses what is older than the oldest, as it did what is newer than the newest, wherever a format is read: a node's identity, a cluster that is joined,
a backup, a log's manifest, a state, an entry and an offered snapshot. Neither refusal counts as damage, so nothing is deleted. `make save-format` refuses to save a format a second time.

## Test

`TestDataOfAnOlderFormatIsRefusedAndLeftAsItIs` in `internal/base/format` gives the saved data of format 1 to a node, to the reader of backups, to a restore and to `keelson debug`, and compares its files afterward.

## Cost

No data of format 1 can be used, and there is no rolling upgrade from it. We wrote no conversion, since the number does not say which rows such a folder has.

## Review

A second reader found the changed tests of `format`, `inspect` and `replica` as strict as before: only their numbers of formats have moved.
