# The tests that bounded backlogs and the new ration changed

Three failures came with the bounds that the fuzzer and the simulator now set. Each was a fault of the check.

| check | what was wrong | what it demands now |
|---|---|---|
| the fuzzer's "began without its permit", as in seeds 11, 20 and 202 | It took any rule for one that needs permits. A rule can now have only a bound on the backlog. | The same, for each rule with a concurrency or a rate. |
| the fuzzer's "a repeat has another reply", as in seed 38 | A full backlog's refusal is not stored, by design, so a repeat is judged afresh. | The first other reply must still be repeated byte for byte, so a refusal after a success fails. A refusal must meet a bound, and may not be a step's. |
| the simulator's wait for its clients, in seed 102 | Refused pushes wait in their clients, where neither `crowded` nor `awaitBacklog` saw them. About 240 had one wait of 2 minutes, in which accepted ones must only fall by 80. | They and the accepted ones together fall by 80 in each wait. All other clients still have one wait. The seed, the workload and the bound are unchanged. |

We first suspected seed 102 of a count that a split had left too high. But its story has pushes accepted at about 1.6 a second, up to the last second.
A first repair demanded that 80 pushes get in. Seed 774100 let in only 49, since 144 accepted runs were ahead of them, while the two together fell from 410 to 229.

`TestAWaveGetsAboutHalfOfThePartitionWhateverItsUsualSpeed` no longer demands that a wave begins at exactly the least ration, only at no more than the new floor by the second.
Its bounds on the share and on the longest entry are unchanged, and `TestAWaveGoesByTheSecondWhenEntriesAreRare` holds the floor from below. Together they are as strict.

## A third reading, of these and other changed tests

| change | verdict |
|---|---|
| `awaitClients` | As strict. Any client but those that a bound turns away still has one wait, and those must fall at the pace that accepted runs always had. |
| The fuzzer's refusals by a backlog | As strict for all that was there before. |
| A simulated cluster of format 5 sets no bound on a backlog. | That is its workload as it was before there were bounds. |
| The fuzzer skips a wait that clocks leave undecided. | Only a select can be undecided. |
| The check of elapsed time in `TestACloneWaitsForNoCompactionAndHasItsStoresFilters` | It keeps the test as strict, now that a wait for a turn ends. |
| Pairs of SDKs in the conformance suite | All pairs of Go and TypeScript stay. Python is never paired with itself in the tests of kills and deploys. |
| Six tries in three minutes for a link that stalls, and a lease of 40 s for TypeScript's renewing thread | **Refused.** The first drops the limits of 20 and 30 s, and with the second no block outlasts a lease. These three tests failed once at a load of over 110, and stay as they were. |
