# A second reading of the node's threads and the leader

This covered the beat, resting readers, log writes without a hand-off, reused answers, parking, and the entries and queries that wait for a fetch.
It found that [a leader whose fetch hangs leads on](../bugs/a-leader-whose-fetch-hangs-leads-on.md). Like the reading of the views, it also found that
[a read that is attempted again skips records](../bugs/a-read-that-is-attempted-again-skips-records.md).

## Suspicions that reading settled

| suspicion | why it does not happen |
|---|---|
| an acknowledgment leaves before its sync | Only the goroutine of a write has changed. Its `done` still runs in a turn after its `work` |
| a reader rests for ever | `Rest` asks for admission under the lock that `Rouse` takes, and admission ends first. A local link always leaves a token for its reader |
| TLS keeps bytes that no poll sees | A poll reads until TLS has no more or the buffer is full, and a full buffer rouses the reader |
| a client holds up the clock | Memory is only tried for, and sends never wait |
| an answer is kept past its reuse | Connections encode before they return. Delayed refusals, relays and cuts copy |
| a read that has waited for a fetch is stale | It was admitted before, and each attempt begins afresh on a state that is no older |

## Tests that the change has altered

| test | change | verdict |
|---|---|---|
| the partition's `desk` | copies each answer, and takes a configuration | As strict |
| `TestTheIntervalBetweenEntriesFollowsTheLoadAndTheTimeOfACommit` | a constant's name | As strict. The interval now holds only for ripe entries, and new tests cover the budget |
| `TestSwapsInTurnNeedNotWaitForEachOthersCommits` | two more assertions | Stricter |
| the gateway's tests of routes | a constructor's receiver | As strict |
