# X11: a lease with megabytes of leading zeros left a run that nobody could end

Found by the review of the whole system at `83aab9c`.

## How it showed

Three branches of a run sent remote steps with a condition on such a lease. Home met the bug "a row is larger than MaxRowBytes", and the run waited for ever.

## Cause

The checks bounded only a lease's route, and its numbers may have any count of zeros. The refusal quoted the lease, and home kept each refusal in the run's row.

## Fix

A lease or a job's id whose numbers are longer than any real ones is refused before the log. Home also cuts a refusal's message to `MaxTextBytes`.

## Test

`TestALeaseOrAJobIDWithLeadingZerosIsRefusedBeforeTheLog`.

## Cost

None is known.

## Relatives

- If a step's request or outcome met some other bug, or an operator refused it, its run still waited. That is [V7](V7-refused-messages.md), which is fixed.
