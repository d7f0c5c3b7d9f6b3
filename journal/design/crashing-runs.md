# Runs that kill their workers, and code that does not return

A call that ended its process went from worker to worker and killed each, even with `MaxAttempts: 1`, while its run showed as running. A call that
ignored its context kept its run for ever, and no cancel could end it. [The guide](../../docs/guides/crashes.md) says what happens now.

## Who is to blame

The log sees one fact: a lease has expired, with all the runs that it held. Three things had to hold. A run that loses no lease pays no row and no round trip.
Ordinary kills pause nothing, and hardly slow recovery. And a guilty run is stopped after a few deaths.

Only the last of these options was built. The others were rejected by reasoning, so they have no numbers. Its variants are measured below.

| option | why not |
|---|---|
| Record each attempt before it begins, and count those without an outcome | It is one more commit for every call. And it still blames every call that was under way, so one kill would fail all that have `MaxAttempts: 1`. |
| Count lost leases, and pause at the third | Runs that are lost together are claimed together, so bystanders reach three with the culprit. A frozen worker's waiting claims also take runs that it never begins. |
| The same, but run a suspect alone first | Two kills during long calls would make thousands of suspects, each of which would have a worker to itself for a whole call. |
| Keep the count for each open step | It names the step, but misses a stack overflow in the code between steps, and opens steps that a deploy could otherwise still move. |
| **A short probation, with more isolation after each death in one** | |

What tells a crash from a kill is mostly time: code that kills its process does so soon after it begins, and a kill comes at any moment. So only a death within 250 ms of
an announced beginning counts. The same limit bounds what an innocent suspect costs, since it needs the worker to itself only for that long, whatever the length of its call. The stage with a few suspects at a
time is there so that at most 8 from one worker go on to be tried alone.

Code that kills slowly would never be caught so. Hence a death after a probation, with no step recorded, makes the next one eight times as long. That cannot be told from repeated kills during one long call
either, but those then take several more to do any harm.

In `TestACallThatKillsItsWorkersIsPausedAndNoOtherRunIs`, with three bystanders in long calls and one worker that is restarted at once, both SDKs took five deaths and about 20 s to pause the run, and four deaths and about 17 s with
`MaxAttempts: 1`. Most of that is waiting for leases to expire.

### What innocent runs pay

Under one kill, as in the benchmark, each lost run pays one more commit. With 1,000 bookings a second and one of two workers killed, the p99 of a charge was 257 and 2,195 ms before, and 2,056 and 2,179 ms after
(two runs each). In 100 seeds of the simulator, whose worker was taught the protocol for this count only, 648 activations were on probation, 30 of them among a few, and none alone.

Repeated kills are harder. We ran 500 bookings a second with calls of 1 to 3 s, and killed both workers five times, every 4 s, which is each time a second after they had taken over. That looks just like a slow crash, and
thousands of runs climbed the stages together. No run was paused, and every audit passed, but the first design was far too slow. The machine was crowded, so trust only the large differences.

| design | p99 of a charge | p99 of the time to reserve |
|---|---|---|
| no probation (`b6ae3e6`), two runs | 10 s, 11 s | 1.1 s, 1.2 s |
| never more than 16 suspects at a time, and those that must be alone one after another (`cae1e4a`) | 90 s | 20 s |
| 8 suspects, and each that survives lets in two more (`fdcdab2`) | 36 s | 13 s |
| and other runs get half of the time between those that are alone (`17739f0`) | 79 s | 3.4 s |
| **and those wait until the line of lesser suspects is through** (`6551984`), two runs | 24 s, 26 s | 1.1 s, 1.1 s |

The third was worse for the suspects than the second, because each run that was tried alone had the whole line handed back, which then began again with 8. A crash among those that were let in is not counted, or hundreds would
go on to be tried alone. The price is a few more deaths when the culprit is far back in the line. That was reasoned, and not measured.

The run is paused, and its step is not failed, even when `MaxAttempts` is used up. A failure would start compensations on evidence that can be wrong, and a pause can be undone.

**What is still open.** A branch's recorded step resets the growth of probations, so that a long parallel step is not suspected for ordinary kills over its life. [A call that keeps being cut short](../bugs/K5-slow-crash-beside-progress.md)
outweighs that, but a slow crash in the code of a `Commit` is caught only when the other branch stops, or the history is full. The run shows its lost leases meanwhile.

## Abandoning code in Go

The plain way is to run each attempt in a goroutine of its own, and to stop waiting for it. That is a goroutine, a new stack and two switches for every step, on a path where we have
[counted microseconds](client-cost.md). It was not built.

Instead the code stays in its branch's goroutine, and is put on a list. Once a second, whatever is on the list gets a watcher. If the code is still running a second after its time-out, the watcher
takes the branch's place, records the failure, and hands the run back. That costs a replay for each abandoned attempt, which is rare. The watcher also does what a timer for each call used to do,
which is to notice a terminate, so calls no longer make that timer. A run of two commits and a call makes 32.5 allocations in the worker's package, where it made 35.5.

## A mistake on the way

The check for too many branches first asked whether the history had the parallel step after the step had taken its number, and so looked at the next place. Nested steps then waited for a replay that
only they could finish. `TestParallelBranchesWaitTogetherAndJoinInOrder` caught it.
