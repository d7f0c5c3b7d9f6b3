# KN18: a refused step applied later, once most of its site's disks were old

Known from reading, and shown by an independent test of six nodes. The site's deposed leader woke beside two old disks, and logged
the request that its successor had refused.

**Cause.** Other partitions were asked about a later leader only if the best log had unconfirmed entries.

**Fix.** That of OT4, which asks about every best log. The case that showed it now holds. It is left only while no replica of home
that heard the refusal answers.

**Test.** `TestALogThatIsAllConfirmedIsHeldToo`.
