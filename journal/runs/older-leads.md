# The state of five older leads

Each was seen once or a few times before format 14, and could have hidden a loss, a wrong answer or a hang. None of the sightings lost data.
**Only KO39 is settled.** No record of the other four was replayed.

| lead | what was seen | state |
|---|---|---|
| KO39 | One `vouch --all` left a group out, and a repeated restore denied its cluster. | **Settled.** Both were reproduced and fixed, as [TB3](../bugs/TB3-a-vouch-for-all-skipped-a-group.md) and [TB7](../bugs/TB7-a-repeated-restore-denied-its-cluster.md). |
| KO33 | In seed 2017, two members handled the same records within a second. | **Not proven, and probably a false alarm.** The rule that complained was unsound, and that record has no leases, so it can never tell. The rules that [replaced it](promises-before-format-14.md) record each lease, and [catch planted lies](promises-under-overload.md). They raised no complaint in the rounds of those two tests. |
| KO34 | Five rounds were not whole 96 s after their faults. | **Unsettled, and seen only as slowness.** Seeds 1020, 7101 and 7105 had a limit of 200 files, which is less than the manual asks for, and [the last two passed without it](../bugs/descriptors-under-test.md). In 1040 two followers had a 4,000th of their caches or less. Seed 9101, and one failure of 7101 with enough files, have only starved cores for a cause. The [19 rounds under overload](promises-under-overload.md) were all whole in time, but for one round before them whose load never eased. |
| KO37 | `failover.json` stalled for 755 ms outside any fault. | **Unsettled.** [The signs](stalls-of-failover.md) point to a machine that was short of cores. One [later run](behind-at-full-size.md#the-last-runs) with the same faults had a longest gap of 1,399 ms, and nobody has looked whether that was within a fault. |
| KO37 | `storm` nearly stopped for a minute after an outage. | **Unsettled.** That run had the invariants on and shared its cores, and [a second one](../bugs/bursts-under-test.md#leads) did not stall. It looks like the collapses that were since mended ([delay](../design/delay-causes-no-work.md), [catching up](../design/catching-up.md)), in which slow entries cost leases. But `storm.json` has not run since, and one round under overload was again slow for a minute. |
| KN59 | In the chaos seed 53, one run began a step 90 times, and two had not ended after 90 s. | **Unsettled.** That seed later failed because [a crowd of swaps on one key](../bugs/verdicts.md) had not drained (KN61). A step that loses there is begun again, so that known issue would explain the count. It does not explain why runs were still being tried alone. The seed has now passed once more, for 120 s on four crowded cores. |
