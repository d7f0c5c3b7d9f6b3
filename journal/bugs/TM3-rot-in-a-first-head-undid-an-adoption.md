# TM3: rot in a first head undid an adoption

Found by an independent test of the fixes of stores.

**How it showed.** A store of `f3fb8e5f` was adopted, and that head rotted. The replaced cluster's backups were taken again, and the new one's refused.

**Cause.** A store with only damaged heads passed for one with none, whose newest backup names the owner.

**Fix.** Such a store takes no writer until it is adopted. That holds also where the head was no adoption, since nothing can tell.

**Test.** `TestADamagedFirstHeadGivesTheStoreToNobody`.
