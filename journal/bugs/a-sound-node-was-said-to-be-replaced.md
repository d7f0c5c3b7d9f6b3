# A sound node was said to run twice

[Runs on six machines](../runs/the-target.md) showed it. When a zone returned, its peers warned that "a process runs as a node whose address leads to another, so it is refused: stop it".

**Cause,** by reading. The warning came when a replaced process still had links. But a machine that loses power or its network closes none, so its dead process has links until they time out.

**Fix.** The links are cut as before. The warning comes only if the process still dials five seconds after it was first refused, and then once.

**Test.** `TestAReplacedProcessIsReportedOnlyIfItLivesOn`. The run on six machines was not repeated.
