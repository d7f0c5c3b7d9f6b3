# L35: a member that took the name of a stopping one never got streams

Found by a tester, by reading.

**How it showed.** A member said `stopping` and never left. Another synced under its name, as a restarted script would, and was given nothing for as long as it went on.

**Cause.** Its syncs were taken for late ones of the stopping member, and yet renewed that one's lease.

**Fix.** Only a sync with `stopping` renews a stopping member. Its lease therefore ends, and the next sync joins afresh. A sync that really is late was sent before the one that has renewed the lease, and is assigned nothing.

**Test.** `TestAMemberThatTakesTheNameOfAStoppingOneGetsStreamsWhenThatLeaseHasEnded`.

**Cost.** Such a sync means something else than before. The SDKs use each name once.
