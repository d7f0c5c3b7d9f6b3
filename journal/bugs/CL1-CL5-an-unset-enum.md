# CL1, CL5: an unset enum was refused where it was only read, and stored where it was written

An independent test of the clients found both. A new enum field made older keys unwritable, and a plain struct with one could be put but not got.

**Cause.** The search for unknown fields put the old value through the checks of a write. Plain types and custom encodings skipped those.

**Fix.** The old value is written without checks. Whatever calls the user's methods is read back, which costs one decoding.

**Test.** `TestANewEnumCanBeSetButNotLeftUnreadable`.
