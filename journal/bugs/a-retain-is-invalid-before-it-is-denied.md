# A transaction's retain was called invalid where it was denied

**Found by** the test of rights. No release has it.

**How it showed.** A token without the admin right sent a transaction that would remove a stream's bound. It was answered `invalid`, with
advice that it could not follow, and not `denied`. Nothing was applied.

**Cause.** `Transactions/Commit` checked the bounds before the rights.

**Fix.** It checks the rights first.

**Test.** `TestEveryEffectAndQueryIsOpenToExactlyThoseWithItsRight`.
