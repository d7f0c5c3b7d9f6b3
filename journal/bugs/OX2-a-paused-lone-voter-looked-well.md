# OX2: a paused lone voter looked well in the metrics

Found by an independent test of the operator's tools. No alert fired, while every request timed out.

**Cause.** Only the status knew of the pause.

**Fix.** The metrics show such a replica as troubled, and not as leading.

**Test.** `TestALoneVoterThatIsReplacedWhileCutOffAcknowledgesNothing`.
