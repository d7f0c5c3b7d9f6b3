# Lead 14: a token that was made through a node whose clock was ahead lived longer

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

By reading, and then in the test below: with a clock five minutes ahead, a token for an hour was good for 65 minutes.

## Cause

The node that made the token counted its expiry from its own clock.

## Fix

It counts from the earlier of its own clock and the directory's log time, which a majority of clocks have reached.

## Test

`TestATokenThatIsMadeByAClockThatIsAheadLivesNoLonger`.

## Cost

Making a token takes one more write and one more read of the directory. While log time trails, a new token expires that much sooner, as it does if the node's clock is slow.

## Relatives

- The same time decides whether a token of that name has expired, so a fast clock no longer replaces one that is still good.
- Each node still judges an expiry by its own clock.
