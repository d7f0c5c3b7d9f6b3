# Lead 9: a pop that was abandoned across a split cost its job an attempt

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

By reading, and then in the test below.

## Cause

`Abandon` passed over a job that had gone to the other half, where its lease then ran out.

## Fix

It sends the lease there as a message, and that half gives the job back unless the lease was extended.

## Test

`TestAPopThatIsAbandonedAfterASplitCostsItsJobNoAttemptInTheOtherHalf`.

## Cost

The relay has a new kind of message.

## Relatives

- None is known.
