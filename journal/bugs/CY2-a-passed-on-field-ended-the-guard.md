# CY2: one extra field in a first input let older code erase newer data in every later generation

An independent test of [the fix of GO6](GO6-GO14-in-typescript-and-python.md) found it. After a rollback, a cart lost its discounts.

**Cause.** An input with fields that had been passed on got no version. So no code was checked against it, and the next input got none either.

**Fix.** The input keeps its version, and beside it the hashed names of the fields that were only passed on. The SDKs' check overlooks just those.
That also ends CY6, the same loss with an older Go SDK. An SDK of format 9 does not know the names, so it is blocked for such a field too,
unless its code has a higher version.

**Wrong guess.** The first fix told the version only to older code. That left code of the same version unchecked, and blocked a rollback for a caller's extra field.

**Tests.** "all code is told who made an input and which fields were only passed on", "older code is blocked for a newer field and not for one that was passed on",
and its twins in Python and TypeScript.

**Left.** An independent test showed the older SDK's block (SY4), and that a bare name also excused its namesake at another depth.
[The fix of SY5](SY5-a-passed-on-field-hid-its-namesake.md) hashes the path instead.

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
