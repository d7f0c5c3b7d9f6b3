# H8: `vouch --without` without `--all` vouched for the local node

Found by the review of the whole system at `83aab9c`.

## How it showed

`keelson cluster vouch --without 3 --force` printed nothing, and had vouched for every disk of the node at the default address.

## Cause

The flag was read only with `--all`. And the default address counted as one that the operator had named.

## Fix

`--without` is refused without `--all`. A vouch for one node needs `--addr` or `$KEELSON_ADDR`.

## Test

`cluster.txtar` in `internal/cli`.

## Cost

A script that relied on the default address must name it.

## Relatives

None. The API has separate calls for the two kinds of vouch.

## Review

A second reader saw the script fail without the check of `--without`, and tried nothing else against it.
