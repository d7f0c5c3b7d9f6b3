# X7: a revoked admin's token could stop the cluster from a node that was cut off

**How it showed.** The token recovered the cluster at the one node that had not heard of its revocation, and gave up the others. When the link was back, those halted.

**Cause.** A recovery of the directory needs no other node, so the token was judged only by a layout that could be stale.

**Fix.** A confirmed recovery and both kinds of vouch first read the layout from the directory if the caller has a token. If the directory does not answer, only an operator's certificate will do.

**Test.** `TestARevokedAdminsTokenAtANodeThatIsCutOffCannotStopTheNodesThatHaveConfirmed` in `internal/node`.

**Cost.** On a secured cluster whose directory is down, these commands need the operator's certificate.

**Relatives.** `Vouch` and `VouchAll` are covered. A node that has not heard still gives the token its `/debug/pprof` and the backup copies that it keeps, as it gives it stale reads.

**Review.** A second reader read the other methods that override a group: `Refuse` and `Reopen` change the layout, and so need the directory. A node that is cut off does give the revoked token a profile,
which the open test `TestANodeThatIsCutOffGivesARevokedTokenNoProfile` shows. Asking the directory first would take profiles from tokens just when the cluster is in trouble, and would cost a backup a read for each chunk.
