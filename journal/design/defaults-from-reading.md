# Defaults that were doubted from reading, each with its verdict

**The problem.** A reading of `3eb67e4f` listed places where a note or an option stood in place of a fix. None had been tried.
Each has a verdict here: fixed, a stated limit, part of a planned feature, or open. The options that lost were rejected by argument, and have no numbers.

## Wrong results

| the doubt | verdict |
|---|---|
| A start, a signal or a keyed write that is repeated after a day applies again; so does a call's own write after a long pause. | **Limit.** Memory of requests must end. Retries come within minutes, and a signal's key lasts for as long as its run. A call's write needs a crash just before its record and then a day without a worker. |
| Within that day, the same id and input give the old result. | **Refuted.** That is what makes a start safe to repeat. `Started.Created` says which it was, and another input is refused. |
| A signal with a used key is dropped whatever its payload. | **Limit.** A refusal was built and taken back, [below](#a-signals-key). |
| An HTTP write that is sent again applies twice, and stale reads can go backward. | **Limit.** A server cannot tell a repeat from a second request. HTTP clients do not repeat a POST unasked, reads are linearizable by default, and the SDKs have sessions. |
| In Go, a misspelled or renamed field is zero. | **Limit.** An absent field looks like one that older code never wrote, which deploys rely on. Programs that share a declared type cannot misspell it. Erasing an unknown field was a bug of its own (PU2, PY4). A signal that is typed by hand can still meet this. |
| A call that is renamed while under way gets another key. | **Limit.** It needs a rename without a version and a crash within that call. Every run that is past the call blocks on the same deploy, as does `keelsontest.Replay`. |
| A variable that a step's code sets is unset at a replay. `keelsontest` replays only with `CrashAtEveryStep`. | **Fixed** in `keelsontest`, [below](#replays-in-tests). Neither language can forbid the assignment, and TypeScript has no such kit. |
| Continue-as-new drops compensations. | **Limit.** They are closures, which only a replay of the dropped history could make again. A generation ends as a run that returns does. |
| A compensation that is registered after its call misses a call that gave up. | **Limit.** By default no call gives up, and a cancel lets the attempt finish. The guide and `Compensate` teach the other order. |
| A pop in a step can give a dead lease. | [Below](#a-pop-in-a-step), and [fixed later](../bugs/a-call-for-a-job-that-the-run-has-lost.md). |
| Priorities hold only within a partition. | **Limit.** An order over all partitions would need one log. No job is lost or repeated, and jobs with one route have the exact order. |
| A limit does not count work from before it, and counts afresh after a recovery. | **Limit.** Both follow an operator's act, and end with the work that was under way. Counting without a limit would cost all work two commits. |
| Parents and children under one limit can wait for ever. | **Fixed** for a workflow that starts itself, [below](#parents-under-a-limit). |
| A bundled TypeScript worker has no thread for renewals. | **Fixed** with PU4: the build embeds the thread's code. |
| Lists on the command line end at 100 items. | **Fixed** earlier: `TestAScriptGetsAWholeList`. |

## Lost data

| the doubt | verdict |
|---|---|
| Retention removes records that no group has read. | **Limit.** There is none until somebody sets it, and a group that is overtaken fails with `truncated` unless it was told to skip. |
| A watch passes over a change that does not decode. | **Fixed** in both SDKs. A loop must retry after an outage, and the same loop then kept a stale copy. The watch and its cursor now stay before the change, and `Skip` passes it. HTTP and the command line decode nothing. |
| An offset without its provenance can skip records after a recovery. | **Fixed** as W5: such a reader is sent back. |
| A result is gone after a day, and an `Await` without a uid then waits. | **Limit.** A forgotten id looks like one that is yet to start, and the answer is a wait, never a wrong result. `Execute` names the uid, and is refused. |
| Dead letters wake nobody without an Alertmanager. | **Limit.** Keelson cannot know whom to wake. They are kept and counted, and the alert is supplied. |
| `keelson dev` and a lone node believe an old disk and a wrong clock. | **Limit.** One replica has nobody to ask. It takes a disk that was put back, on a node that is not meant for production. |

## Leaks

| the doubt | verdict |
|---|---|
| Tokens never expire without `--ttl`. | **Limit.** A default expiry would stop every service on a day that nobody chose. `--ttl 0` meant never too, and is now **refused**. |
| A restore brings revoked tokens back, and those that a stolen token has made stay good. | **Limit.** A backup cannot know what came after it. Revoking what a token has made would stop services when an admin leaves. Each needs a disaster or a theft, after which `token ls` shows all. |
| An operator's certificate lasts two years, and any certificate with a node's subject makes a peer. | **Limit.** Both need a stolen key, or a CA that signs for others. |
| `--token` shows in the list of processes. | **Fixed** on Unix, but for the milliseconds before `Main`, by overwriting the argument. It is tested on Linux. Refusing the flag would close that gap too, and break every script that uses it. |
| Without `--certs`, every local user is an admin. | **Limit.** That is the mode for one's own machine. |
| Disks and backups are not encrypted, and a codec leaves some things in the clear. | **Limit.** The folders have mode 0700, and volumes can be encrypted. The cluster must read names and counters. Accepting plain values is how a codec is introduced. |
| The lease of a pop in a step can be read in the history. | **Limit.** Using it takes the right to write in that namespace, which can pop and ack its jobs anyway. |
| `WithTTL(0)` makes a key permanent. | **Refused**, as in the other SDKs and with `--ttl 0`, since a time that is counted in whole seconds can come to 0. Over HTTP and gRPC 0 is the field's absence. |
| So does a put without a TTL. | **Limit.** A put replaces the whole key, as Redis's `SET` does. Keeping the expiry would delete data that was put to stay. |
| Streams and undelivered messages are kept for ever, and no namespace has a quota. | Deleting is **the planned erasure**. Keeping is the default that loses nothing. A quota is a **limit**. |

## A signal's key

This change was taken back for format 9, since a repeat may differ, as by a time of sending. [Format 10 has it](../bugs/KN2-a-used-key-with-another-payload.md), with another code. The rest describes the first version.

Two payments with one order's id as their key gave "duplicate" and no error. The second is now `already_exists`, as a start with another input is, or from an outbox a dead letter.

A second tape of payloads' hashes would have cost each booking 16 bytes. Instead the last 6 of the 16 bytes of a key's hash now hold the payload's. Keys are compared within
one run id, so 80 bits are plenty. A hash of format 5 is whole, which reads as "payload unknown", and so needs no migration. Comparing a codec's output would have refused
honest repeats, so the Go SDK sends `payload_digest`. Without one the signal is a duplicate as before. TypeScript has sent it since [the second reading](review-of-stops-limits-and-pipes.md).

The simulator's carts and `TestRandomRuns` gave each copy its own payload, to trace it. They now take the refusal where they took "duplicate".

## Replays in tests

Making `CrashAtEveryStep` the default would have broken every test that counts calls. Only its half that repeats no step is the default: a replay after each record on the main line.
The first version replayed after every step, and the package's own tests, which fill histories, had not ended after 60 s. With the first 100 steps they take 22 s.
`TestARunAllocatesLittle` counted the replays too (322 objects for 161), and now uses a plain node, with the same bounds.

## Parents under a limit

Refusing the child would let an operator fail runs by setting a limit. Letting children ride on the parent's permit would let a fan-out pass the limit. So the parent gives up its permits while it waits for such a child,
and asks again. Its compensations' wait for children needed the same. Other runs are counted as before.
**Not covered:** a circle through a second workflow, a parent that waits for its child's signal, and a concurrency that is first set after the child's start on a parent that a rate has counted.

## A pop in a step

A replay must give the recorded job. If the worker was away for longer than the lease, another consumer may have that job. The step that acks or extends is then refused with `lease_lost`
and writes nothing, so nothing is recorded twice. But a call in between runs for both, as with any consumer that stalls.
Checking at the replay would make the code take another path than its history. Refusing pops in steps would break a promise. The fix is a lease that belongs to the run and ends with it, which was not built.
`HandleQueue` gives a job to a run with no lease, and is what the guides teach.

## A pipe that is read after the exit

`stream consume` waited for each line to leave its pipe, so a program that waited for the exit of `--limit N` before reading hung. The writer cannot tell that program from a `head` that starts late.
Exiting without moving the group would give the program the same records for ever. A process left behind to watch the pipe would have no exit code.
So with `--limit`, a reader that has not taken the first line in 3 s gets all N, and they count. One that has begun is waited for line by line, as is any without `--limit`.
[The second reading](review-of-stops-limits-and-pipes.md) kept that to a reader which is above the command among the processes.
What is left: such a reader that asks for N, starts over 3 s late and then takes fewer skips the rest; and one that reads some and then waits for the exit still waits.
The wait had also shrunk the pipe to one page, where N lines did not fit, so it now restores the size.
