# TZ5: a run with many retrying branches stayed on a jammed Python worker

An independent test of OD3's fix blocked a worker's event loop beside runs with 120 branches between attempts. After 30 s, three to ten of
ten runs had not gone to the idle worker. No release had this.

**Cause.** A run stands down only while none of its calls is under way. An attempt that could not begin counted until it came back late, and
another followed at once, since a sibling's was still out.

**Fix.** A jammed process is sent no attempt (`waitOutJam`). Those that are out come back within a second, and the run leaves. Beside a call that has
begun, the branch waits for the end of the jam, and then goes on.

**Rejected.** If a branch stood down at its first late attempt, it could no longer win a race against a call that hangs, which is OD3 again.

**Test.** `TestAJammedProcessGetsNoAttemptUntilItsRunHasLeftOrTheJamHasEnded`.
