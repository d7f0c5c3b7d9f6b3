# The fuzzer of the views, and a job's row that stayed on the agenda

`internal/lab/fuzz` began as one file outside the repository. Its generator is now a package of its own with its own random stream, so a change to a check draws no other commands.
It drives both replicas through `view.StateMachine`, and finds tables by their names.

**The lead.** With all checks on, 12 of 64 seeds of that first version failed, 4243 and 4246 among them. A job's row was on the agenda four hours after all runs had ended. It could have been a stuck job or a leaked row.

It was neither. In each case the job was ready with a permit, its turn had exactly 5,001 ms to go, and others were held behind it. Under a limit, each job that nobody pops has one turn, and the next
begins only when that has ended. The fuzzer passed the four hours in two leaps, so it ended two turns. With a leap for each turn, the agenda was empty after 1 more in seed 4243 and after 9 in the next that failed, and every job could then be popped.

So the fault was in the check. It now leaps for as long as each leap ends a turn, and then demands an empty agenda as before. A job that is stuck ends no turn, and still fails it.
The seeds draw other commands now, so those numbers mean nothing any more.

**What it does not cover.** Its namespace is one, its checks know nothing of what keys and streams should hold, which `TestMachineAgainstModel` does, and large values seldom use up an entry's budget.

## The frozen views, and the raise

The frozen copy shares `api`, `viewpb` and `store` with today's code. So the fuzzer records wild commands of format 5, and a small program that is built inside the release's own tree sums up each call's replies, work, woken topics and digest.
The copy gave the same sums for seeds 1 to 150, of about 2,200 calls each. Six of those logs are saved. A saved log goes on working when the generator can no longer read the old rows.

`TestWorkGoesOnAcrossARaise` changes views at a random round. In 47 of its first 150 seeds a run counted as stuck. The check did not know that compensations now wait for children.
It now excuses such a run only while that has an unfinished child, and some run that does not wait is still live.
