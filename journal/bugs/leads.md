# Leads

These were suspected at `83aab9c`, from reading or from one sighting. This is the verdict on each. A lead that was real has its test named in the [entry](../bugs/README.md) of its own or of its nearest bug.

| lead | the suspicion | verdict |
|---|---|---|
| 1 | A node that returns after a refusal serves stale reads of the refused write. | Real, and fixed with S1. |
| 2 | A write from an outbox can be refused without `--force`. | Real, and fixed. |
| 3 | A step that was put off loses its version's stamp. | Real, and fixed with G1. |
| 4 | A transaction in doubt is run again. | Real, and fixed. |
| 5 | A nested `Parallel` that is refused may have begun calls. | Real, and fixed with G1. |
| 6 | A fork repeats an unrecorded call under a new key. | Real. The fork is now paused before its first call. |
| 7 | A fork leaves its source's signals to start a third run. | Real, and fixed. |
| 8 | The old half of a split answers "not canceled" after a cancel. | Real, and fixed. |
| 9 | A pop that is abandoned across a split costs an attempt. | Real, and fixed. |
| 10 | A TypeScript pop was handed over after its lease. | Not reproduced. T1 can explain it, and by reading, anything else needs a stall of the process. |
| 11 | Four wrong values and outcomes in TypeScript. | All real, and fixed. |
| 12 | HTTP ignores query strings and empty headers, and leaves out a session. | Real, and fixed. |
| 13 | Twin schedules, negative intervals, octal flags, and a sleep that is cut to a century. | The first three are fixed. The sleep is still cut, as the limits say. |
| 14 | A token that is made through a fast clock lives longer. | Real, and fixed. |
| 15 | Older code drops fields of an input after a continue-as-new. | Real, and [fixed](lead15-older-code-drops-fields-of-an-input.md), also where the version was not raised. |
| 16 | `cluster split` reports a dropped split as done. | Real, and fixed. |
| 17 | A follower that passes a fork by snapshot is never proven. | Reproduced and [fixed](P5-lead17-kills-in-a-split.md). |
| 18 | A replica that failed to start is not tried again. | Real in both parts, and fixed. |
| 19 | A restore that fails late cannot be repeated. | Real, and fixed. |
| 20 | An empty node takes a removed node's place. | Real, and fixed while any node that knows of the removal answers. |
| 21 | A site's refusal is dropped behind a slow relay. | Real, and fixed with N1. |
| 22 | A large group on a slow link never saves its positions. | Real for the check alone, and [fixed](lead22-large-group-slow-link.md). |
| 23 | A node that restarts often is never fully scrubbed. | Real, and fixed. |
| 24 | TypeScript's watch can throw a `TypeError`. | Real, and fixed. |
| 25 | Leaders' queues are not bounded for the node. | Real. The queues are [bounded now](lead25-queues-of-many-partitions.md). So are the replicas' [write buffers](L25-write-buffers-of-many-partitions.md). |
| 26 | A removed node's certificate, stalled scrapes, an unkeyed hash of flows, and raw control characters. | All four are real. [The last three are fixed](lead26-scrapes-flows-and-terminals.md), and so is [the certificate](L26-a-removed-nodes-key-is-revoked.md). |
| 27 | A quota counts as a failed disk, and an idle store keeps dead blob files. | Both are real. The first is fixed, and so is [the second](L27-an-idle-table-is-compacted.md). |
| 28 | A client whose clock is nearly ten minutes slow has a short window for retries. | Real, and [fixed with W3](W3-slow-client-clock.md). |
| 29 | A write under a call's key applies twice if the attempts are further apart than the retention. | Real, and the price of bounded memory. [The guide now says so](lead29-a-calls-key-outlives-its-record.md). |
| 30 | The report of a recovery does not say that a refused write can come back. | Real, and the report now says so. |
| 31 | The limits and the guide to encryption are out of date. | Real, and both pages are corrected. |

Testers left these later, mostly from reading the fixes.

| lead | the suspicion | verdict |
|---|---|---|
| 32 | After a vouch, a site applies a request that it has already answered. No test has a roll call after a vouch. | Real, and [fixed](L32-a-vouched-site-repeats-a-request.md). The roll call worked, and has its test. |
| 33 | A time-out inside a Go step can be overrun. | Real, and [fixed](L33-a-time-out-inside-a-step-is-dropped.md). |
| 34 | All chores stop while the directory is down, so disks grow. | Reproduced, and [fixed](L34-chores-wait-for-the-directory.md). |
| 35 | A member that takes the name of a stopping one never gets streams. | Real, and [fixed](L35-a-stopping-members-name.md). |
| 36 | A passing outage of reads counts as damage. | Real, and [fixed](L36-an-outage-of-reads-is-no-damage.md) unless the disk goes on syncing writes. |
| 37 | A group's majority is judged by a table that was given up. | Real, and [fixed](L37-a-table-that-was-given-up.md). |
| 38 | A long chain of distinct errors takes seconds to record. | Real, and [fixed](L38-a-chain-of-distinct-errors.md). |
| 39 | A history over gRPC's 4 MiB, two dropped epochs, repeated headers, and an empty cursor. | The last four are real, and [fixed](L39-epochs-headers-and-cursors.md). A history can be that large by its limits, and docs/http.md now says that a client must raise its own. |
| 40 | A late table of a readmission puts a member back in doubt. Jobs with a run id never report idle permits. | The first was not reproduced, and is not changed. By reading, it needs a request for readmission while the member's own claim is under way, and costs one more roll call. The second is real, and [fixed](L40-idle-permits-of-jobs-with-a-run-id.md). |
| 41 | A recovery of the directory loses a change of the settings or a revocation that its heir's log has. | Real for both, and [fixed](L41-a-recovery-drops-settings-that-the-heir-has.md). |
| 42 | A halted node that is first in `--addr` answers `cluster status` for the side that was given up. | Real, and [fixed](L42-a-halted-node-is-asked-last.md). |
| 43 | `cluster wait` ignores a cut link between two followers. | Real, and [fixed](L43-a-wait-tries-the-links.md). |
| 44 | A node that returns after a vouch causes a false report that states differ. | Reproduced, and [fixed](L44-digests-of-two-histories.md). |
| 45 | A late copy of `cluster vouch` or `cluster recover` can still apply ([J6](J6-a-late-copy-of-a-command.md)). | Reproduced, and fixed: the command line sends neither to a second node. |
| 46 | A node that is killed between a vouch for the directory and its new timeline never begins one ([E2](E2-a-vouch-that-gives-up-a-move.md)). | Reproduced, and fixed. |
| 47 | A partition that loses its limits' mark in a second vouch has later gaps ignored ([M1](M1-a-vouch-shuts-a-limit.md)). | Reproduced, and fixed. |
| 48 | Nodes that a recovery gives up keep their keys, and an empty node knows of no revoked key. | Both are true by reading, and break no promise: [security.md](../../docs/security.md) says so. The two sides of a recovery [must be able to call each other](L26-a-removed-nodes-key-is-revoked.md), and an empty node has no list to go by, and no data. |
| 49 | The probe of a disk takes any error but EIO for a working disk. | Reproduced, and [fixed](L49-a-probe-that-proved-too-little.md). |
| 50 | The time-outs of `http.Client` and `net.Dialer` inside a Go step can be overrun. | Both reproduced, and [fixed](L50-the-time-outs-of-the-network.md). |
| 51 | A `toJSON` that is an arrow function in a base class passes TypeScript's check. `Get` panicked once on a struct that embeds `*big.Float`. | Both reproduced, and [fixed](L51-methods-that-come-from-elsewhere.md). |
| 52 | A clock that was ahead at one vouch lowers the shown index at a later one for older disks. That was seen once, with a set clock. | Real, and [no rule can prevent it](ZZ1-a-disk-from-before-a-recovery.md#what-no-rule-can-close). It is part of the known issue ZZ1. |
| 53 | A continued run whose input writes a set in a changing order is blocked for a dropped field. | Reproduced in the check itself, and [fixed](L53-a-set-in-another-order.md). |
| 54 | `@every 1500ms` is quietly cut to one second. | Real, and [fixed](L54-a-fraction-of-a-second.md). |
| 60 | `cluster remove ADDRESS` and the `--force` check of `cluster replicas` trust one node's layout, which may be stale. | Both reproduced, and [fixed](L60-changes-judged-by-a-stale-layout.md). |
| 61 | `cluster recover` ignores known damage when it picks an heir. | Reproduced, and [fixed](L61-a-damaged-heir.md) for a tie. A damaged copy that has more is still the heir, and the report says that it is damaged. |
| 62 | The link check of `cluster wait` never passes above about 330 ms of round trip. | True, and no bug of the check: Raft's own dial has the same second for the same three round trips of TLS. With delays that stood for 250 and 310 ms the wait passed, also after a restart. With 360 ms it named a link, and a node that was restarted all the same could not rejoin its group. docs/limits.md now has that limit. |
| 63 | `cluster remove` does not know of a replica that runs again after a vouch, so removing its node just then stops the group until a recovery (GG1). | Reproduced, and [fixed](GG1-a-given-up-member-that-has-heard-a-newer-table.md#removing-the-drained-node-lead-63). |
| 64 | A group that is sent back to a stream's first record stops for good if retention removes that record before its next read (W5). | Reproduced with a proxy, and [fixed](L64-a-group-is-sent-back-to-a-record-that-goes.md) in both SDKs. |
| 65 | `keelson stream read` advises only `--epoch`, and prints no provenance, so a script that follows it meets the known issue W5. | Real, and [fixed](L65-stream-read-names-no-provenance.md). |
| 66 | While the counter is at or beyond its mark, a deposed leader's numbers can meet a later one's: if it gives out over 250,000, or its first entry is stamped later (W5b). | Both real, and [fixed](W5b-no-step-beyond-the-mark.md#two-more-ways-to-the-same-numbers-lead-66). The bound on a tail counts only effects. |
| 67 | A dropped field of a continued input goes unseen if a set's new order puts an element that has the field at the same index (L53). | Reproduced in the check itself, and [fixed](L53-a-set-in-another-order.md). |
| 68 | Any flush puts off the turn that ends a wait between nodes, so light writes could keep such a wait going (L25). | Real by a test of the admission alone, and [fixed](L25-write-buffers-of-many-partitions.md#relatives). |
| 69 | A hung replica's queue still counts against its namespace's bound on the node (L25). | Real by a test of one hung replica, and [fixed](L25-write-buffers-of-many-partitions.md#relatives). |
| 70 | A follower that asks for the lead and the balancer could trade it, where only the controller reaches the leader (CC2). | Real, and [fixed](CC2-a-leader-that-takes-no-connections.md#the-balancer-lead-70). |
| 71 | A learner that slowly falls behind can get its vote (AA3). | True, and no bug: it gets its vote only while it trails by under 2.5 s, and any voter can fall behind later. In four simulated moves, a learner whose syncs kept getting slower got its vote when they took 0.2 to 1.7 s. They went on to up to 20 s, and writes went on throughout. |
| 72 | A TypeScript member that is stopped after a long turn, while its node refuses new connections, had four records handled again. The cause was not found. | Reproduced with a thread that never answers, and [fixed](YY3-blocks-after-an-outside-await.md). |
| 73 | A preload in `NODE_OPTIONS` that fails in the worker thread turns TypeScript's relay off without a word (YY3). | Reproduced, and [fixed](YY3-blocks-after-an-outside-await.md). |
| 74 | `make verify` takes a drill's vouch on another cluster as an excuse for a refused offset. | Real in a forged record, and fixed: `keptRecordsCanBeRead` had matched the fault's name by its prefix. It hid nothing, since the drills begin after the load's last read. |
| 75 | `TransactOnce("")` is accepted, so in a namespace with a single route all such calls count as one. | Real, and [fixed](L75-L77-empty-keys-and-flags.md) in both SDKs. |
| 76 | TypeScript's `pop` throws at a payload that it cannot decode, and gives no lease by which to release the job. | Real, and [fixed](OO1-a-pop-says-empty-while-jobs-are-ready.md). |
| 77 | The command line takes an empty `--route` or `--workflow` for any or all. | Real, and [fixed](L75-L77-empty-keys-and-flags.md). |
| 78 | Go's `Consume` checks the lease before a slow payload codec runs, and not after. | Reproduced, and [fixed](OO1-a-pop-says-empty-while-jobs-are-ready.md). |
| 79 | A backup takes 100 s if a frozen node is first in `--addr`. | Reproduced, and [fixed](L79-a-backup-waits-for-a-frozen-node.md). |
| 80 | After a recovery, a reboot before the directory has regrown waits for the given-up nodes in `--join`, though other nodes are up. | Reproduced, and meant: a lone voter cannot tell its disk from an old copy, and any node in `--join` may know better. `cluster vouch` for that node ended the wait, and nothing was lost. docs/operations.md had said so only for a cluster of one node, and now says it for all. |
| 81 | A replica with known damage in its log is discarded at a restart while a third node is dead, and its group loses its majority. | Reproduced, and meant: a replica that cannot read its log may not vote, so two of three have failed. The group went on when the dead node came back, with all 372 acknowledged writes. docs/operations.md now warns of such a restart. |
| 82 | `cluster refuse` waits for nodes to have the refusal in memory, and not on disk. | Real, on a node that could not save its layout, and [fixed](L82-a-refusal-that-is-only-in-memory.md). No divergence was produced. |

These come from reading the last fixes. Each has been judged by reading only, and none was run.

| lead | the suspicion | verdict |
|---|---|---|
| 83 | A group that is sent back after a recovery from a deposed leader passes over records that retention has removed there (W5). | True, but only of the deposed leader's own records, which nobody was told had been saved. Those from after the recovery are never passed over. |
| 84 | A forged call may also move leads to a node that the others refuse for a wrong authority or a revoked key (VX1). A follower that has lost the old authority may take the lead while the third node is down, and a node that takes no connections gets the lead if it asks. | The forged call was real, and is fixed with PY5. The other two were not tried. Each needs a broken certificate first, and costs availability only. |
| 85 | After a power cut in a split, a vouch for one node at a time can leave the new half waiting (PP1). | Seen once. The status then names `vouch --all`, which ends the wait. |
| 86 | `recover --force` looks for leaders for 30 s, which is also how long an heir may wait for a replica that hangs. | True. It then exits with 3 and says that the recovery goes on, which is so. |
| 87 | Go's `Consume` does not extend a lease while a payload codec runs, so a codec that is slower than the lease uses up a job's attempts. | Not tried. The job would be a dead letter, and not lost. |
| 88 | A pop that was repeated asks once more after its wait, so a tight deadline can turn "empty" into an error (OO1). | Not tried. The error is true. |
| 89 | Older code may still drop a set from a continued input: in a list of several kinds, where another kind has a struct of that name, or under a checksum of a body whose names are sorted (NN1). | Not tried. Both need a type with its own decoding, and a rollback. |
