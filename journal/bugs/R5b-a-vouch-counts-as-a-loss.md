# R5b: after a vouch for an old disk, a call got the idempotency key of a lost one

Found by a second reader who tried to break an earlier fix.

**How it showed.** A vouch gave up a signal and the call that followed it. The run read another signal, and its call had the lost call's key. A recovery would have held it ([P2](P2-two-calls-share-a-key-after-a-loss.md)).

**Cause.** The first entry after a vouch took the counter on, but noted no loss. After a vouch for a lone voter it did not even do that.

**Fix.** That entry now makes the same `Leap` as a recovery, so runs are held and streams begin a new epoch. A lone voter's vouch raises its term by 4,096, and the views take such a gap for a vouch.
The term is on disk before anything is logged in it, so no crash can come between the vouch and its leap. A lone voter still begins no era: that would void the newer tables by which it learns that its group has grown.

**Test.** `TestACallIsHeldAfterAVouchThatLostItsRunsSteps` for the views, and `TestGroupOfOneThatHasLostWritesWaitsForAnOperator` for the lone voter's term.
The simulator's two tests with a vouch now have an operator who resumes held runs, as its recovery has, and check all that they did before.

**Cost.** Availability. No replica can tell whether a vouch has lost anything, so after *every* vouch most runs that were under way wait for `keelson workflow release`, and a read from a bare offset
may be refused ([K6](K6-a-group-skips-records-after-a-recovery.md)). That includes a cluster that has shrunk to one node, which needs a vouch after each reboot. The command's output and the runbook say so.
A group that goes through 4,096 terms without one entry is taken for vouched, at the same cost.

**Relatives.** A step whose request or outcome a vouch had given up stayed out for ever, since only a recovery began the recheck. A vouched partition now rechecks and voids its workers' leases as a recovered one does,
and a message that goes from partition to partition has all others recheck. `TestAStepThatAVouchHasLostAtItsSiteIsTriedAgain` and `TestARunIsPausedIfAVouchHasLostTheOutcomeOfItsStep` failed without that.
It costs one message and one recheck in every partition for each that is vouched for, and a run that was held waits until its lease has run out. The message waits at a partition that is down.
Two other rules went by the layout's count of recoveries, and so did nothing at a vouch. Limits did not count their permits anew, which is [M1](M1-a-vouch-shuts-a-limit.md). And a site skipped no request that it might have answered in its lost entries, which is [L32](L32-a-vouched-site-repeats-a-request.md).

## Two vouches that know nothing of each other

Nodes A and B go on after a vouch without C. Then B's disk is put back to a copy from before, and B and C go on after a vouch without A. All lose power and start again.
Now swap the order: B and C first, then A and B from the old copy, and at last B gets back the disk that it had with C. If the clocks read the same at each vouch in both stories, all three disks are the same in both.
In the first the history of B and C is the later, and in the second that of A. So no rule can choose the later one from the disks, and the clock is the only evidence that there is.
It misleads if it was set back by more than the time between the two vouches. So [the two histories are no longer ordered](R5c-two-vouches-make-rival-histories.md): the one with a working majority is kept, and otherwise an operator chooses.
