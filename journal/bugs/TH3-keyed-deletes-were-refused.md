# TH3: nearly full disks refused deletions by uid, and keyed deletes and acks

An independent test of the new rules for full disks found it, before their release. A deletion with 200 uids was told to "delete data".

**Cause.** A request's size and its idempotency key lowered the shortage that it bore, even if it led to a deletion.

**Fix.** They now only make such a request wait its turn, and its refusal says so. The same goes for cancels and terminations, by uid or with a long reason.

**Test.** `TestAllThatLeadsToADeletionIsServedInAnyShortage`.
