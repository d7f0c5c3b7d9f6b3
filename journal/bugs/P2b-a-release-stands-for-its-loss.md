# P2b: after one recovery, a chain of runs was held at every link

Found by a second reader who tried to break an earlier fix.

**How it showed.** Each run made a call and started the next, a day later. All ten were paused, and each needed a `workflow release` of its own.

**Cause.** [P2](P2-two-calls-share-a-key-after-a-loss.md)'s doubt passes to the runs that a run starts, and a release only resumed those that were paused at the time.

**Why not a bound.** The length of the lost time does not bound how many links it had. They may have taken another path, without the day's wait, and the tenth run has the lost tenth run's keys however late it starts.

**Fix.** A release stands. `workflow release` first leaves a row in every partition, for the namespace or for one workflow, and then resumes the paused runs. No run that the row covers is paused again.
A doubt now [names its loss](#a-release-covered-a-later-loss), and the row covers only the losses so far, so the next loss holds runs as the first did. A release of one workflow does not cover the others that its runs start.

**Test.** `chain_doubt_test.go` in `internal/core/view/workflow`. `TestAChainOfRunsIsNotHeldForEverAfterOneRecovery` used to resume single runs and accept nine holds of ten. It now releases once, and accepts one.

**Cost.** A new effect, `release_runs`, which needs the right `admin`; a new table; and a time beside each doubt. A run in doubt reads up to two more rows for each step. An operator who only resumes single runs still has to do so for each link.

**Relatives.**

- The doubt of a resumed run ended when it continued as new, and its later children silently got lost keys. That bound is gone, since a release now does its work.
- A request from a client whose clock is ahead was taken for new. One that is stamped over a second ahead of the partition's time now counts as ten minutes old, which is as long as it can have been retried.
  That leaves a clock which is ahead by more than the time from the first sending to the loss, and by less than a second more than the time to the repeat's arrival. Nothing in such a request tells it from a new one.

## A release covered a later loss

Found by a review of the limits that the guarantees state.

**How it showed.** A partition whose clock was a minute behind was recovered a second after a release. A run that it then started in another partition was not held.

**Cause.** The time of a loss came from one partition's clock, and the time of the release from another's.

**Fix.** No time is compared any more. A doubt names each partition's latest loss that it is about, by that partition's first slot and a value of its counter.
A release goes round twice. In the first round each partition gives out a number, which is above its losses so far and below all later ones. The second round tells each partition of all those numbers.
Both halves of a split go on from one counter, so a name from before a split holds for either. A first round alone covers a partition's own losses, and takes back nothing that an earlier release has covered.

**Test.** `TestAReleaseCoversNoLaterLossOfAPartitionWithASlowerClock` fails without this. `TestAReleaseThatIsCutShortTakesNothingBack` guards the other side.

**Cost.** The protocol and the format change: `release_runs` has `covers` and its result `up_to`, and rows and messages have a list of losses in place of a time. A release takes two commands for each partition, and its row has up to 16 bytes for each.

**Relatives.** This relies on counters that only rise. Where [ZZ1](ZZ1-a-disk-from-before-a-recovery.md) lets one fall, a release can miss the loss before the fall, or cover the one at it.
