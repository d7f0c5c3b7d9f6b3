# GO11: A job and a start with the same text as their input count as different if that text is a number

Found by a test of the Go SDK from outside. A repeat with a number as its text was refused.

**Cause.** A start quoted it, and a push did not.

**Fix.** Go's push with a run id quotes too, and home takes both spellings for one input. So it takes the number 1 and the text 1
for the same as well. An idempotency key still compares bytes.

**Test.** `TestAJobAndAStartWithTheSameTextAreRepeats`.
