# A second reading of dozing leases, parked claims and shared reads

We read the changes behind [self-dozing leases](self-dozing-leases.md) and [crowds](crowds.md) in the views, the leader, and the Go and TypeScript SDKs. We found no way for a worker to count on a lease that has ended.

Four bugs were real: [an unanswered copy of a claim](../bugs/a-copy-of-a-claim-was-not-answered.md), [a takeover after 5.1 s](../bugs/a-frozen-idle-worker-kept-a-run-too-long.md),
[shared bytes](../bugs/followers-shared-their-bytes.md), and [a busy event loop's links](../bugs/a-busy-event-loop-lost-its-links.md).

These suspicions were refuted by reading only:

| suspicion | why not |
|---|---|
| A late answer to a claim from before a split lengthens the lease in one half only. | Both halves have inherited that end. An answer from after the split shows it, and is not counted. |
| `Recall` keeps what a read found that had missed the disk. | Its scan waits for the disk. |
| A read that repeats the one before it differs in a field that is not compared. | All five of `Read` are. |
| A TypeScript follower from a time changes a shared page. | It passes over records without removing them. Go's does not share. |

Two existing tests had been changed. Those of `waiting-room.test.ts` fill the room with followers of different streams, and now wait until it is full, so they are at least as strict.
The scripted nodes of `direct_test.go` only report their clients.
