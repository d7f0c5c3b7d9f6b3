# Independent tests of format 14's first fixes

Models that wrote none of the code read each group of fixes, and tried to break it on real processes. Each find has a file in [the bugs](../bugs/README.md), or is named in that of its kind.

| letters | what was tested | finds |
|---|---|---|
| TA, TB, TC | `f3fb8e5f`: the record against the promises, the core and its tools, and the clients | 2, 6, 6 |
| TD, and then TJ1 to TJ4, TK4 and TK6 | The rules for runs, and their repairs | 10, 6 |
| TE, and then TN | Members, and their repairs | 4, 5 |
| TF, and then TM | Stores, and their repairs | 10, 3 |
| TG, and then TL | Values, and their repairs | 6, 10 |
| TH | Full disks | 4 |
| TI | Old disks, and the follower that executes | 2 |
| TJ5 to TJ7 | Vouches and restores | 3 |
| The rest of TK | Calls and requests | 5 |

Many of the later finds came from the fixes themselves, and most of those from a guess. Four guesses were taken back: an origin from a key that users can delete (TD2), a tie known
by a problem's words (TE1), a first put that fills in empty parts (TL4), and a cut time put back by its path (TG4). TB2, results that fill a disk, ended with [the rule for full disks](../design/full-disks.md).
TK3 is the approved refusal of a retention without a bound. TN2 is a remainder of TE3, and is open.

## Later tests

| letters | what was tested | finds |
|---|---|---|
| TO | The repairs of TH, TI, TJ5 to TJ7, TM and TN, and a split that waits for room | 4, all open |
| TP, and then TSX | The repairs of TJ, TK and TL, and their repairs | 7, 5 |
| TQ | Roll calls, hand-overs, the order of rebuilds, and the changed proof for old disks | 4 |
| TR | Leases, late answers and warm workers | 3 |
| TT | The store, waves and throttles | 2 |

Three more guesses were taken back: rebuilds in a line (TQ1, TQ3), Python's throttle (TR2, TT1), and tidying by value (TSX4). The proof's eight steps were found to hold, with two gaps beside them that are closed.

Second readers found these tests weaker than they had been:

- `TestATypeCanWriteBackWhatItHasStored` no longer demanded a write-back in two cases. The conformance suite's random edits allowed a refusal of any crowded trip, and had one fixed stamp. Those cases came back with a fix that lost data (UG1), and went with it. A model now says which trips must be refused, and stamps follow random edits. Nobody else has read that.
- `room_test.go` bounded no bulk cancel or termination. The tests of lowerings had lost their ties, and TN4's did not check that the lowering ends. All three are back: `TestABulkCancelOrTerminationKeepsToTheReservesPaceAndEnds`, `TestNeitherALoweringNorNewZonesTakeAReplicaWhileTheyDisagree`, and TN4's own, which also demands that the rotten replica may be rebuilt.

## Not yet tested by anyone else

- The repairs of TQ, TR, TSX and BM1: the rule by which a warm worker goes cold, the stall that is judged by recent commits, the balancer's grace, a stand-in's duplicates, and memory outside the heap.
- The tests that those have changed: `TestLargeSnapshotUnderLoadIsSentOnce`, `TestAWarmWorkerThatIsLateTakesTurns`, the test of throttles without Python, and the test that catches `checker-trails-without-bound`.

## Checks that had to be adapted

A second reader confirmed each as strict.

| check | why |
|---|---|
| OP12 | Its precondition gains an alternative, since the lowering is now called off. |
| AR3, AR5 | They now run `backup adopt`. |
| TI2 | Its first stale read comes just before the peers stop. |

US24 says "not checked", since version 0 is now blocked. The test that replaces it was judged not quite as strict, which led to TG2 and its fix.

## Leads that nobody has run

- A flood of keyed deletes, or of bulk actions with new ids, is only slowed on a full disk. A young node's shared log grows in any shortage. A split that waits for room may be impossible to withdraw.
- A stand-in hands back only its latest 16,384 keys. Before a release, even new keyed signals with a start are paused as "may be new".
- A vouch can lose a revocation without suspending tokens. A vouch for a disk from before the raise still has TB5 and TB6.
- A volume that is mounted just between a shipper's look for the archive's end and its first mark would bring TM2 back.
- A delete that a stopping store answers with "no such key" counts as done. A store without heads knows its pins only from a list.
- After a split, the room for a rebuild counts files that the other half links to.
- A cut-off Python worker's call now runs for 8 s, as Go's does, where it ran for 3. If its repeat succeeds and the run then fails, the refund can come before the old attempt stops. Both have one key.
- A client with one start waited up to 14 s behind many importers, also at `93e7d99d`.
- `backup verify` and `archive status` exit with 0 while a damaged head blocks every base. Concurrent splits count the same room.
- `freeKeyAtSources` may free a key that the child has used. The fuzzer repeats a signal only to a chain's first id.

## After the work on disks, memory, credentials and hangs

Three independent tests ran for an hour on the code before this work, and made ten finds (TU, TV, TW). Six more had about half an hour each on the fixes, and made 35 (TX, TY, TZ, TMM, TNN, TOO).
A seventh, on the last fixes and repairs, made three more (TLL). The repairs after that were tested [before the release](checks-at-the-release-of-format-14.md). Each of the six also read the changed tests of its part.

### Changed tests that their second readers found weaker

A third reader then restored what the product allows. A fourth read them, and found no assertion lost.

| test | how it was weaker | now |
|---|---|---|
| The expected failures for large parallel signals and for rival starts | Their successors demand something else: a failure, and that both starts are sent again. | Unchanged. The failure is [a documented limit](../../docs/limits.md), and the successor demands that the signal stays. One start alone [looks like any first start](../bugs/TP2-keyed-starts-in-another-order-charged-twice.md). |
| `TestAClientsWaitsDoNotKeepOutItsWrites` | A put may take 15 s, where it had 3. | **Still weaker.** The bug held a put for the 30 s of a wait, which this catches. A bound of 3 s would time the machine. |
| The test that replaced TC4's check | It passed if one put was stored. | Restored. Refused puts are sent again, and all must be stored. |
| KN32's check with 512 partitions | It was deleted, since that shape is now refused. | Restored for an upgraded node, as the open check KN32U. **The product falls short:** it took 601 MiB of 512. With a third of that load it took 509 and 550. |
| `TestOtherCachesGiveWayOnlyAfterTheGiver` | It lost its repeated shortages. | Restored, in `TestEachCycleThatIsShortOfRoomIsOneShortage`. |
| `test_pings_go_on_while_many_threads_compute` | It no longer bounded the gap between pings. | **Restored in part.** The bound is 2 s of computing, where it was 1 s by the clock. In 21 runs on crowded cores the longest gap was 0.25 to 0.84 s, so 1 s would fail now and then. |
| `TestANamespaceThatFillsTheWindowLeavesOthersTheirShare` | It expects less on full cores. | Unchanged, and as strict. It demands exactly half of the room in both cases, and the old number with cores to spare. On full cores the room is smaller by design. |
| `TestTwoKillsWithinASoundEntryBeginNoQuarantine` | It says itself that the kills came from outside. | `TestFiveKillsWithinOneEntryBeginNoQuarantine` has real processes get `SIGKILL` within an entry. It is skipped if the kernel has killed anything for memory meanwhile. |
| `TestWatchesThatComeFromFarBackReadTheirGapOnce` | It dropped watches that come one after another. | **The product fell short:** 101 of those do 98 times the work of one. That is a known issue, and `TestWatchesThatComeOneAfterAnotherReadTheirGapOnce` is expected to fail. |
| `TestAStarvedNodeSeesThatItsLinksAreLossy` | One of five tries sufficed. | Restored. A try counts, and must see the loss, if the kernel has resent a packet in time. |
| `frozen_source_test.go` | Any end but a silence counted as leaving. | Restored. A chunk must end because its node has fallen silent, and at least one must. |

`TestAShipperPrunesAFullStoreThatHasNoHead` failed in CI, and then in 6 of 622 runs. Its archive was to have three bases, but the shipper that made it had sometimes begun a fourth as it was stopped.
An unfinished backup's claim keeps older files for an hour, and this test's store gains room only from a file. It now makes exactly three, as its neighbours do. [A second reader](tests-read-again.md) found that as strict.

The simulator's audit came to demand a letter for a run that is terminated between steps, and 23 of CI's seeds failed on that. In the four that were replayed (423, and the tight 36, 210 and 233),
the run's last step had applied in another partition, and home seems still to have had it open. That was [a remainder of KO5](../bugs/KO5-a-terminate-just-after-a-failure.md).
For a while the demand left out every run whose last step is a commit. It has those back, with the fix.

### Leads that were not followed

- A shipper that is stopped just as it begins a base leaves it unfinished, so a full store gets back only the room of marks and logs until that base is abandoned, which itself needs room.
- A Python call could outlast the 20 s that a refund waits: 6.4 s of old word, 10 s of unanswered questions, and a frozen node's 8.5 s. One that catches its cancel and returns a fallback has that recorded.
- Hand-backs for a dead partition each hold 32 KiB of a node's memory, which could keep out claims.
- The guard of `consume --exec` took 1.4 s to scan 4,000 processes before its first signal, so two members could overlap for that long. A daemon that rewrites its environment escapes it.
- No command lists the revoked operators, and a node that is over its bound on replicas does not say so.
- After a store has been given back, `backup verify` picks the other cluster's backup.
- Any leftover partial transfer lets a snapshot's fetch begin without room.
- One node of 512 MiB rose to 687 under overload beside a frozen worker, before the fixes of memory.
- No real limit on a container's memory or CPU was tried, since the test machine has no container engine.
