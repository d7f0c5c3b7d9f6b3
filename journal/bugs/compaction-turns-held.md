# Hung compactions stopped every store of a node

Found by a second reading, before any release had turns.

## How it showed

While the compactions of some stores hung, a healthy store's flush waited for as long, once its level 0 was deep. A small node has only two turns, so two very long compactions would do the same.

## Cause

A flush's wait for its own turn had a bound. Its wait for a compaction, which waited for a turn, had none.

## Fix

After ten seconds of such a wait, the store takes a turn too many. The next that is given back makes up for it.

`TestACompactionThatHangsStopsNoOtherStore` holds it.
