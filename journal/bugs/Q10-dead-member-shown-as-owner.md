# Q10: on an idle partition, a dead member was shown as a stream's owner for minutes

Found by the review of the whole system at `83aab9c`.

## How it showed

A group's only member died, and `DescribeGroup` still showed it after three leases.

## Cause

A query goes by the time of the last entry. A member's lease was on no agenda, so nothing made the leader log an entry at its end.

## Fix

A group's row is among the deadlines for the first end of a lease.

## Test

`TestTheEndOfAMembersLeaseIsADeadline`.

## Cost

A group with members costs about one more entry in each lease. Its row has a new field.

## Relatives

- `ListGroups`, the command line and the console read the same row.

## Review

A second reader killed `keelson stream consume` after two leases, and `stream group` and `stream groups` showed no member once the next was over. In the views, 2,000 groups lost their members on time in both halves of a split. With the fix taken out, its test fails.
