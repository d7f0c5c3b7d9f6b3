# SY5: a passed-on field let older code erase a newer field of the same name

An independent test of [the fix of CY2](CY2-a-passed-on-field-ended-the-guard.md) found it. A cart was started with an extra `discount`
at its top. After a rollback, older code was not blocked, and erased the `discount` of each item.

**Cause.** `passed_on` had the sums of bare names, so each stood for that field in every object.

**Fix.** All three SDKs sum the field's path, indexes included. Writer and reader walk the same stored JSON, so their paths agree.

**Tests.** "only the fields that were passed on are overlooked", `test_a_passed_on_field_does_not_hide_its_namesake_elsewhere`,
and its twin in TypeScript. No independent test has tried the fix.

**Left.** `passed_on` has room for 1,024 sums. An input with more such fields still gets bare names, since to leave out a path would block
sound code. `test_many_passed_on_fields_do_not_hide_their_namesake` is expected to fail.

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
