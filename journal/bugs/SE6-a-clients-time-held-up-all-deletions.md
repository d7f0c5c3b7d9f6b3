# SE6: a client's time held up the deletions of all namespaces

An independent test of the interfaces sent a deletion that had "begun" a thousand years ahead. Once it had expired, the partition
ignored every deletion that a client brought, and would have stopped other namespaces' actions after a recovery.

**Cause.** A share's expiry raises one mark for the whole partition to the action's time, and a client could choose that time.

**Fix.** From format 14 on, a time is believed only if it will have passed when the share expires. The mark then covers only
actions that are older than the retention was, which their age stops anyway. No other field of a partition's head takes a client's time.
A mark that was raised under an earlier format stays.

**Test.** `TestATimeThatAClientMakesUpHoldsUpNoOtherDeletion`.
