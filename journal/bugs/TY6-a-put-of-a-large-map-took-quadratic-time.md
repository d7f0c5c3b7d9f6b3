# A put of a large map with unknown fields took quadratic time

**Found by** an independent test of the fixes to the SDKs.

**How it showed.** Older Go code took 52 s to change 12,000 entries that had a newer field, and missed its deadline.

**Cause.** To see whether an entry had moved, the codec compared it with every entry that had gained a value which it lost.

**Fix.** `rivals` in the codec looks an entry up by its rarest members, and answers equal questions once.
Entries that differ only in their combination of many common values still cost more than linear time.

**Test.** "the entries of a large map are not all compared with each other".

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
