# TT2: a wave of large runs trickled to a distant worker

An independent test of the work on backlogs found it by reading [the ration](../design/waves-of-large-runs.md). 600 runs of 128 KiB took 47 s to reach a worker 300 ms away, and 6.4 s before claims had a ration.

**Cause.** The ration was for each entry, and an idle leader makes one only when a claim comes.

**Fix.** A wave earns its ration between claims too, as if entries had followed each other, and saves what two claims can take. Those runs
then took 3.5 s. Claims that come in every entry save nothing.

**Rejected.** Earning only the least rate of 500 a second would keep the promise, and still be slower than before. A bucket that timers could
use without a claim would begin each wave with a burst.

**Test.** `TestAWaveEarnsItsRationBetweenTheClaimsOfADistantWorker`.
