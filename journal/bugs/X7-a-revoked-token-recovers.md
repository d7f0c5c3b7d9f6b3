# X7: a revoked admin's token could stop the cluster from a node that was cut off

Found by the review of the whole system at `83aab9c`.

**How it showed.** The token recovered the cluster at the one node that had not heard of its revocation, and gave up the others. When the link was back, those halted.

**Cause.** A recovery of the directory needs no other node, so the token was judged only by a layout that could be stale.

**Fix.** A confirmed recovery and both kinds of vouch first read the layout from the directory if the caller has a token. If the directory does not answer, only an operator's certificate will do.

**Test.** `TestARevokedAdminsTokenAtANodeThatIsCutOffCannotStopTheNodesThatHaveConfirmed` in `internal/node`.

**Cost.** On a secured cluster whose directory is down, these commands and profiles need the operator's certificate. A backup with a token costs a read of the layout for each chunk, which was not timed.

**Relatives.** `Vouch` and `VouchAll` are covered. So are `/debug/pprof` and the backup copies that a node keeps, which a token can list, read, keep or release only after the same check.
There the refusal is `unavailable`, so that a backup tries again. See `TestANodeThatIsCutOffGivesARevokedTokenNoProfile` and `TestANodeThatIsCutOffLetsARevokedTokenNearNoBackupCopy`.

**Review.** A second reader read the other methods that override a group: `Refuse` and `Reopen` change the layout, and so need the directory. That reader also showed the profiles, which were fixed afterwards.
