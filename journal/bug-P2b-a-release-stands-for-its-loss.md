# P2b: after one recovery, a chain of runs was held at every link

Found by a second reader who tried to break an earlier fix.

**How it showed.** Each run made a call and started the next, a day later. All ten were paused, and each needed a `workflow release` of its own.

**Cause.** [P2](bug-P2-two-calls-share-a-key-after-a-loss.md)'s doubt passes to the runs that a run starts, and a release only resumed those that were paused at the time.

**Why not a bound.** The length of the lost time does not bound how many links it had. They may have taken another path, without the day's wait, and the tenth run has the lost tenth run's keys however late it starts.

**Fix.** A release stands. `workflow release` first leaves a row in every partition, for the namespace or for one workflow, and then resumes the paused runs. No run that the row covers is paused again.
A doubt now carries the time of its loss, and the row covers only the losses before it, so the next loss holds runs as the first did. A release of one workflow does not cover the others that its runs start.

**Test.** `chain_doubt_test.go` in `internal/view/workflow`. `TestAChainOfRunsIsNotHeldForEverAfterOneRecovery` used to resume single runs and accept nine holds of ten. It now releases once, and accepts one.

**Cost.** A new effect, `release_runs`, which needs the right `admin`; a new table; and a time beside each doubt. A run in doubt reads up to two more rows for each step. An operator who only resumes single runs still has to do so for each link.

**Relatives.**

- The doubt of a resumed run ended when it continued as new, and its later children silently got lost keys. That bound is gone, since a release now does its work.
- A request from a client whose clock is ahead was taken for new. One that is stamped over a second ahead of the partition's time now counts as ten minutes old, which is as long as it can have been retried.
  That leaves a clock which is ahead by more than the time from the first sending to the loss, and by less than a second more than the time to the repeat's arrival. Nothing in such a request tells it from a new one.
- Whether a release covers *another* partition's loss is judged by two clocks. A loss that follows a release by less than their difference is taken as covered. A partition's own later loss never is.
  That is still open. `TestAReleaseCoversNoLaterLossOfAPartitionWithASlowerClock` shows it, and is expected to fail. A release would have to name each partition's last loss in place of a time, and no code was tried.
