# SY4: a passed-on field blocks a worker with the SDK of format 9

An independent test of [the fix of CY2](CY2-a-passed-on-field-ended-the-guard.md) found it. A newer SDK had passed on a field that no code
has. The same code, built with the older SDK, was then blocked. Nothing is lost.

**Cause.** The input keeps its version, and the older SDK does not know which fields were only passed on.

**Not fixed.** No fix was tried. Without that version, the older SDK erases newer fields ([CY6](CY6-a-rollback-to-the-last-sdk-dropped-a-field.md)).
By reading, the new SDK or a higher version frees the run.

**Test.** `make open-checks BUGS=SY4` shows it.
