# A second reading of the link between nodes

| changed check | verdict |
|---|---|
| `AwaitHealthy` in `lab/cluster` | As strict. It asks each node once for all partitions, keeps only the replicas of each partition's hosts, and judges them as before. |
| `AwaitCaughtUp` | As strict. A replica must still have applied what was committed at the look before, the first look never passes, and all partitions still have the same 90 s. |
| The nemesis's cap of partitions | The same for every seed's own shape, since none has over three partitions. A larger cluster now gets splits, which the cap would have ruled out. |
