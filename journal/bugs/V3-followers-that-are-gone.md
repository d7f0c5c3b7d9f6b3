# V3: parents that had ended filled the list of a shared child

Found by the review of the whole system at `83aab9c`.

## How it showed

After 64 parents had come and gone, every wait for a shared child failed as too large.

## Cause

Nothing took a follower out of the child's list.

## Fix

A run that ends or continues as new tells each child that has not ended. The child marks that follower as gone, and gives its place to the next that needs it.

## Test

`TestOnlyParentsThatStillWaitCountTowardTheLimit`.

## Cost

Format: a new kind of notice. It is sent for each child that outlives its parent, at the parent's end and again at its removal. Speed was not measured.

## Relatives

The source of a fork leaves its children in the same way. After a recovery, an ended run sends its notices again. One that has continued as new cannot, so the child asks.

## Review

A second reader had a recovery of the child's partition lose the notices of 64 parents that had continued as new. The next wait for that child was refused, with a clear error.
Now a child whose list is full calls the roll of the followers that it has not heard from since the last loss. Each answers with a follow or an unfollow, and does not count until then.
So for a moment a child may take more than 64 followers, up to twice as many, and it keeps those. That costs a new kind of notice, and two fields for each follower.
`TestAChildGetsBackThePlacesOfFollowersWhoseNoticesARecoveryHasLost` fails without it, and `TestFollowersThatAnswerARollCallCountAgainAndHearOfTheEnd` checks those that do still wait.
