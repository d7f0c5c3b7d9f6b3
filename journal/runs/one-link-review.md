# A second reading of the link between nodes

| changed check | verdict |
|---|---|
| `AwaitHealthy` in `lab/cluster` | As strict. It asks each node once for all partitions, keeps only the replicas of each partition's hosts, and judges them as before. |
| `AwaitCaughtUp` | As strict. A replica must still have applied what was committed at the look before, the first look never passes, and all partitions still have the same 90 s. |
| The nemesis's cap of partitions | The same for every seed's own shape, since none has over three partitions. A larger cluster now gets splits, which the cap would have ruled out. |

## Chaos with 60 partitions still fails

`--seed 10 --partitions 60 --seconds 120` ran once with eight small moves for a node, and failed. Builds and tests shared its four cores, and the load average was 230 to 360 on 32.
The first drain went at about 1.5 moves a second. The growth to five replicas went at 0.7, and nearly all of it was done after 90 s, but the last look at the cluster's health lacked one node's status.
Of 652 slow entries in that time, 530 were put down to the scheduler or the collector, so the cores seem to have been the limit. The run has no verdict on the promises, and was not repeated.

One move was recorded 6.6 s after it had ended. The controller's round waits for its hand-overs, and each status costs a node a turn of every replica. Neither was measured.

## Read, and not tested

- Appends of up to 64 KiB fill a shared link with up to 1 MiB before it counts as congested, and it reports no headway. On a narrow link that could cost other groups an election.
- Among 32 or more partitions a group rests in every lull, so a leader that hangs on a live node should be found up to a second later.
- A read's confirmation is bound to its term, and a roll call to a random round, so late frames should do no harm to a reopened replica.
- A node that has not heard of the raise accepts the link, and answers on the group's own connection.
