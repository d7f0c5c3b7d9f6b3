# A member that was stopping lost its stream while its handler ran

Found by the review of the whole system at `83aab9c`.

## How it showed

A handler that finished its record for longer than the lease applied it after another member had applied the later ones.

## Cause

The member stopped renewing its lease when its context ended, and then waited for its handlers.

## Fix

It goes on syncing until they have returned, and says `stopping`. The group then lets it keep only the streams that it still holds, and shares the rest out among the others.

## Test

`TestAMemberThatIsStoppingKeepsItsStreamUntilItsHandlerReturns`, `TestAStoppingMemberKeepsOnlyWhatItHoldsAndHasNoShare` and `group.test.ts`.

## Cost

A handler that never returns keeps its stream for as long as its process lives, as it does before a stop. `SyncGroup` and the group's row have a new field.

## Relatives

The TypeScript member had the same loop, and has the same fix.

## Review

A second reader had members of a group with five streams come and go 28 times, by stops and by handlers' errors, while some handlers took nearly twice the lease.
No stream had two handlers at once, and none of 846 records was repeated or out of order. The Go test now keeps its data in memory, so that a slow disk cannot cost it the lease.
