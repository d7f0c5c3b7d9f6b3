# Bugs

Each of these says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. An id is only a name, and a *lead* was first found by reading.
Earlier bugs are in [one list](bugs.md), and those that are open are among the [known issues](../../docs/known-issues.md).

| bug | what went wrong |
|---|---|
| [A1](A1-fork-while-an-end-is-on-its-way.md) | A fork lost the end of a child that was still on its way to its source. |
| [A2](A2-new-group-in-a-trimmed-stream.md) | A new group failed as truncated in a stream that was being trimmed. |
| [A3](A3-fork-loses-a-kept-timeout.md) | A fork's wait timed out a day late after a signal that was set aside. |
| [A4](A4-pop-after-a-scan-that-gave-up.md) | Just after a split, a pop in a transaction still said that no job was ready. |
| [A5](A5-watch-cursor-after-a-quiet-time.md) | `keelson kv watch` gave a cursor that had left the window. |
| [A6](A6-emptied-turns-behind-a-job-that-stays.md) | One tenant's job still waits behind another's backlog if an older job stays at the front. |
| [AA1](AA1-a-leader-with-a-long-round-trip.md) | A leader with a round trip of over half a second never served. |
| [AA2](AA2-a-large-entry-on-narrow-links.md) | One large write on narrow links between nodes deposed leader after leader. |
| [AA3](AA3-a-slow-learner-gets-no-vote.md) | Under steady writes, a learner with a slow disk or a far link never got its vote. |
| [BB1](BB1-extensions-behind-writes.md) | A consumer's extensions waited behind its own client's writes. |
| [BB2](BB2-code-between-steps.md) | TypeScript did not pace a workflow's code between its steps. |
| [BB3](BB3-a-signal-after-a-rollback.md) | After a rollback, a signal that did not decode blocked a run. |
| [BB4](BB4-details-without-json.md) | In TypeScript, an error whose details have no JSON lost its code. |
| [BB5](BB5-forever-overflows.md) | A time-out of `Forever`, and a far time, overflowed. |
| [BB6](BB6-two-answers-of-keelsontest.md) | Two answers of `keelsontest` differed from a cluster's. |
| [C1](C1-raised-retention.md) | A raised retention left out what was already there. |
| [C2](C2-lifted-retention.md) | A retention that was lifted during an outage still deleted records. |
| [C3, C4, C5, Q11](C3-C4-C5-Q11-one-wrong-clock.md) | One wrong clock lengthened delays, lost a time-out, and backdated records, runs and schedules. |
| [CC1](CC1-a-revoked-token-revokes-others.md) | A revoked admin token could still revoke other tokens. |
| [CC2](CC2-a-leader-that-takes-no-connections.md) | A leader that took no new connections kept its lead for ever. |
| [CC3](CC3-a-revocation-is-not-answered-in-time.md) | With a frozen node, `token revoke` often did not say that it had revoked. |
| [CC4](CC4-a-disk-that-a-vouch-gave-up.md) | A vouch counted a disk that an earlier vouch had given up. |
| [E1](E1-a-split-that-is-made-twice.md) | A vouch that gave up a split destroyed partitions that nobody had vouched for. |
| [E2](E2-a-vouch-that-gives-up-a-move.md) | A vouch for disks from before a move. |
| [EE1](EE1-handlers-that-are-resumed-together.md) | In TypeScript, handlers that one callback resumed still lost their leases. |
| [EE2](EE2-an-error-with-a-stack.md) | An error with its own marshaler and a stack blocked its run. |
| [EE3](EE3-a-member-that-has-left-joins-again.md) | In TypeScript, a member that had left joined again through the thread. |
| [F1, F2](F1-F2-a-backlog-starves-the-event-loop.md) | In TypeScript, a backlog and a synchronous handler starved every lease. |
| [F3](F3-an-error-too-large-for-headers.md) | Over gRPC, a failed swap of a large value had no code. |
| [F4](F4-runs-of-one-millisecond.md) | A page of runs had no bound. |
| [F5](F5-cursors-and-unicode.md) | A watch's cursor depended on the runtime's Unicode tables. |
| [F6](F6-values-that-never-came-back.md) | The Go SDK accepted values that came back changed, or never. |
| [F7, F8](F7-F8-a-large-answer-on-a-narrow-link.md) | On a narrow link, a large answer never arrived, or cost a worker its lease. |
| [FF1](FF1-a-stale-reader-during-a-vouch.md) | During a vouch, a stale reader skipped a deposed leader's record. |
| [FK1](FK1-a-fork-sets-aside-its-sources-signal.md) | A terminated fork set aside a signal that its source had acted on. |
| [G1, N3](G1-N3-a-deploy-charges-twice-in-a-parallel.md) | A deploy made a call in a parallel step twice. |
| [G2](G2-awaiting-callers-starved-their-worker.md) | Callers who awaited runs kept their client's worker from claiming them. |
| [G3](G3-no-bytes-differed-at-a-replay.md) | A call's empty result differed at a replay. |
| [G4](G4-errors-as-panicked-on-a-wrapped-cause.md) | `errors.As` panicked on a recorded error with an `Err error` field. |
| [G6](G6-a-stale-read-missed-a-seen-end.md) | A stale read lacked the steps of a run that was seen to end. |
| [G8](G8-a-watch-lost-a-change-to-its-codec.md) | A watch lost a change when the payload codec failed. |
| [G9](G9-now-depended-on-the-time-zone.md) | `Run.Now` depended on the worker's time zone. |
| [G10](G10-a-crash-when-c-had-called.md) | A request crashed the process if C was among its callers. |
| [G11](G11-idempotency-keys-by-route.md) | Idempotency keys were kept by slot. |
| [G12, N4](G12-N4-an-outbox-undid-anothers-write.md) | A step's outbox undid another's write. |
| [G13, T7](G13-T7-a-missing-key-decided-a-run.md) | A codec that failed decided a run's path. |
| [G14, N5](G14-N5-a-call-that-was-made-is-refused.md) | A call that had been made was reported as refused. |
| [G14b](G14b-results-that-are-kept-apart.md) | The calls of a wide parallel step blocked their run. |
| [G15](G15-one-wrong-clock-closed-every-client.md) | One node with a wrong clock closed every client for good. |
| [GG1](GG1-a-given-up-member-that-has-heard-a-newer-table.md) | A member that a vouch had given up waited for good, once it had heard of a newer table. |
| [GG2](GG2-a-vouch-on-a-slow-disk.md) | On a slow disk, the first `cluster vouch --all` broke off. |
| [H1](H1-the-true-side-waits-for-a-stray.md) | After a power cut, the true nodes waited for one with another history. |
| [H2](H2-lone-effect-in-a-transaction.md) | A transaction with one effect saw only the first partition. |
| [H3, H7, lead 12](H3-H7-lead12-ignored-parts-of-requests.md) | Parts of HTTP and gRPC requests were ignored. |
| [H4](H4-bare-500.md) | A small request got a bare 500 while memory was short. |
| [H6](H6-keelsontest-forgets-runs.md) | `keelsontest` never forgot a run. |
| [H8](H8-vouch-ignores-without.md) | `vouch --without` without `--all` vouched for the local node. |
| [H9](H9-watch-cursor.md) | `keelson kv watch` printed a cursor beyond a change that it had failed to print. |
| [H12](H12-dev-after-a-removal.md) | `keelson dev` never started again after `cluster remove`. |
| [H13](H13-forks-keep-children.md) | A fork lost a child's result. |
| [HH1](HH1-followers-need-a-turn-that-the-leader-does-not.md) | Followers needed a turn for entries that their leader made without one. |
| [I1](I1-an-await-before-the-blocking-part.md) | In TypeScript, one await before a handler's blocking part starved every lease. |
| [I2](I2-a-restore-onto-a-removed-machine.md) | A restore onto a machine that had been removed hung. |
| [I3](I3-a-marshaler-without-its-unmarshaler.md) | The Go SDK accepted a type that can be written and not read. |
| [I4](I4-an-answer-that-comes-in-bursts.md) | A large answer that came in bursts never arrived. |
| [II1](II1-branches-that-begin-in-one-block.md) | TypeScript began all the branches of a parallel step in one block. |
| [J2, U4](J2-U4-an-epoch-of-another-history.md) | An epoch of an abandoned history was taken for an ancestor. |
| [J3](J3-zones-with-the-balancer-off.md) | With the balancer off, a zone that returned never got its replicas back. |
| [J4](J4-cluster-wait-and-groups-of-two.md) | `cluster wait` succeeded for groups of two. |
| [J5](J5-stale-reads-after-a-vouch.md) | After a vouch that lost entries, running clients' stale reads were never answered. |
| [J6](J6-a-late-copy-of-a-command.md) | An operator's command that had failed over applied a second time. |
| [J7](J7-release-ignores-its-time-out.md) | `workflow release` ignored `--timeout`. |
| [JJ1](JJ1-a-leader-with-a-narrow-card-kept-the-lead.md) | A leader whose own links were narrow kept the lead. |
| [K1](K1-folder-left-behind.md) | A folder that was left behind voted. |
| [K2](K2-a-suspended-worker-runs-a-recorded-step.md) | A worker whose machine was suspended ran a recorded step again. |
| [K4, lead 6, lead 7](K4-lead6-lead7-forks.md) | A fork repeated a compensation that was under way. |
| [K5](K5-slow-crash-beside-progress.md) | A call that killed its workers was never caught while another branch went on. |
| [K6](K6-a-group-skips-records-after-a-recovery.md) | After a recovery, a consumer group skipped new records. |
| [K7](K7-stepped-clocks-end-a-lease.md) | Wall clocks that were set forward during a restart gave a job a second holder. |
| [K8](K8-room-for-compensations.md) | A long run ended with compensations undone. |
| [K9, G7](K9-G7-values-that-were-stored-as-something-else.md) | The Go SDK stored something else than was written. |
| [K10](K10-empty-condition.md) | A condition that named only a key always held. |
| [K11](K11-undelivered-messages-are-kept.md) | Undelivered messages were deleted to make room. |
| [K12, G16](K12-G16-a-call-outlives-its-run.md) | A call began, or went on, long after its run was stopped. |
| [K13](K13-idle-permits.md) | A few jobs that nobody popped used up a limit. |
| [K14](K14-a-leader-readmits-a-rebooted-member.md) | With one node of five dead, two reboots stopped the partition. |
| [K15](K15-a-recovery-renumbers-splits.md) | A recovery just after a split lost half of a partition. |
| [K16](K16-a-deposed-heir-applies-a-step-twice.md) | A recovery from a deposed leader applied a step twice. |
| [K17](K17-long-away.md) | A node that had missed 1,024 changes of tokens never caught up. |
| [K18](K18-old-signal-keys.md) | A busy run took a repeated signal for a new one. |
| [K19](K19-code-that-hangs-between-steps.md) | Code that hung between steps looked healthy, and starved its worker. |
| [KK1](KK1-narrow-links-and-a-node-down.md) | With a node down, a large write on narrow links still deposed leader after leader. |
| [L25](L25-write-buffers-of-many-partitions.md) | Replicas' write buffers had no bound for the node. |
| [L26](L26-a-removed-nodes-key-is-revoked.md) | The certificate of a removed node kept all its rights. |
| [L27](L27-an-idle-table-is-compacted.md) | An idle store kept the room of deleted values. |
| [L32](L32-a-vouched-site-repeats-a-request.md) | After a vouch, a site applied a request that it had refused. |
| [L33](L33-a-time-out-inside-a-step-is-dropped.md) | In Go, a time-out inside a step could be overrun. |
| [L34](L34-chores-wait-for-the-directory.md) | All clean-up waits for the directory. |
| [L35](L35-a-stopping-members-name.md) | A member that took the name of a stopping one never got streams. |
| [L36](L36-an-outage-of-reads-is-no-damage.md) | An outage of all reads was taken for damage. |
| [L37](L37-a-table-that-was-given-up.md) | A table that was given up counted as the newest. |
| [L38](L38-a-chain-of-distinct-errors.md) | A chain of 40 errors with distinct codes took 6 s to record. |
| [L39](L39-epochs-headers-and-cursors.md) | Two epochs were dropped, and two ambiguous inputs were accepted. |
| [L40](L40-idle-permits-of-jobs-with-a-run-id.md) | A job with a run id and no route kept idle permits. |
| [L41](L41-a-recovery-drops-settings-that-the-heir-has.md) | A recovery of the directory dropped settings that its heir had acknowledged. |
| [L42](L42-a-halted-node-is-asked-last.md) | A halted node answered the command line for a history that was given up. |
| [L43](L43-a-wait-tries-the-links.md) | `cluster wait` succeeded while two followers had no link. |
| [L44](L44-digests-of-two-histories.md) | A node that returned after a vouch set off a false report that states differ. |
| [L49](L49-a-probe-that-proved-too-little.md) | The probe of a disk proved too little. |
| [L50](L50-the-time-outs-of-the-network.md) | In Go, the time-outs of `http.Client` and `net.Dialer` inside a step could be overrun. |
| [L51](L51-methods-that-come-from-elsewhere.md) | An arrow function hid a lost field, and an embedded pointer made `Get` panic. |
| [L53](L53-a-set-in-another-order.md) | A set that was written in another order looked like a dropped field. |
| [L54](L54-a-fraction-of-a-second.md) | `@every 1500ms` was cut to one second. |
| [L60](L60-changes-judged-by-a-stale-layout.md) | `cluster remove ADDRESS` and `cluster replicas` trusted one node's layout. |
| [L61](L61-a-damaged-heir.md) | A recovery chose a damaged heir over a whole one. |
| [L64](L64-a-group-is-sent-back-to-a-record-that-goes.md) | A group stopped if retention removed the record that it had just been sent back to. |
| [L65](L65-stream-read-names-no-provenance.md) | `keelson stream read` advised an epoch without its provenance. |
| [L75, L77](L75-L77-empty-keys-and-flags.md) | An empty key or flag was taken for a real one, or for none. |
| [L79](L79-a-backup-waits-for-a-frozen-node.md) | A backup took 100 s if a frozen node was named first. |
| [L82](L82-a-refusal-that-is-only-in-memory.md) | `cluster refuse` reopened replicas whose nodes had not saved the refusal. |
| [LL1](LL1-a-follower-forgets-its-leader.md) | A follower said for ever that it had no leader, though it followed one. |
| [M1](M1-a-vouch-shuts-a-limit.md) | After a vouch that lost entries, a limit stayed shut for good. |
| [M2](M2-a-snapshots-check-is-no-stall.md) | A new replica counted as stalled while its leader checked the snapshot. |
| [N2, N6, G5](N2-N6-G5-keelsons-own-failure-counts-against-a-step.md) | What Keelson did was counted as a step's failure. |
| [N2b, N2c](N2b-N2c-the-clock-stands-still.md) | A time-out blamed the wrong side (N2b, N2c). |
| [N2d](N2d-a-renewal-that-is-late-after-the-time-out.md) | In Go, a renewal that was late only after a time-out excused that time-out. |
| [NN1](NN1-a-map-whose-data-is-in-its-names.md) | After a rollback, older code dropped a map of zeros, such as a set, from a continued run's input. |
| [NN2](NN2-quick-terms-outrun-the-time.md) | Quick restarts took versions past the time, so the next restore gave out lower ones. |
| [NN3](NN3-one-entry-for-each-turn.md) | Followers got one large entry for each turn, and so fell ever further behind. |
| [O1](O1-a-learner-remembers-its-leader.md) | `cluster recover` was refused for ever because a learner remembered its leader. |
| [O2](O2-a-panic-hangs-a-replica.md) | A panic in a replica's loop hung the replica in silence. |
| [O3](O3-data-of-an-earlier-build.md) | Data of an earlier build was misread. |
| [O4](O4-a-drain-frees-a-full-disk.md) | A node with a full disk never deleted the replicas that had moved away. |
| [O5](O5-one-hung-replica-hides-the-rest.md) | One hung replica made a node's other replicas look stopped. |
| [O7](O7-a-scrub-stops-a-group-of-two.md) | A scrub cost a group of two its majority. |
| [O8, H5](O8-H5-exit-codes.md) | The command line said "not applied" of writes that had applied, and of runs that went on. |
| [O9](O9-backup-time-in-the-future.md) | One backup through a fast clock silenced the alert for old backups. |
| [O10, O11, O12](O10-O11-O12-operations-wait-for-ever.md) | A drain, a replacement or a split waited for ever. |
| [OO1](OO1-a-pop-says-empty-while-jobs-are-ready.md) | A pop said that no job was ready, while ten were. |
| [OO2](OO2-an-await-that-is-sent-again.md) | After a node had failed, an await gave the end of a later run. |
| [OO3](OO3-a-panic-without-a-verdict.md) | In Go, a panic that rested on torn reads went on if their confirmation got no verdict. |
| [OO4](OO4-a-timer-overtakes-a-delayed-job.md) | In `keelsontest`, a timer fired before a delayed job that was due up to 1% sooner. |
| [OO5](OO5-a-follower-from-a-time-is-overtaken.md) | A follower that began at a time skipped records without an error. |
| [OP12](OP12-too-few-replicas-give-up-a-sound-one.md) | A group that should have had three copies deleted one of its two. |
| [OP14, OP22](OP14-OP22-no-room-for-a-snapshot.md) | A follower on a disk that was over half full never caught up, or gave up its vote in vain. |
| [OP19](OP19-a-wiped-first-node-is-refused.md) | Just after a cluster had grown, its wiped first node was refused as the only holder. |
| [OP20](OP20-rot-in-the-catalog-stops-a-partition.md) | One flipped bit in the saved catalog stopped a partition's only replica for good. |
| [P1](P1-an-applied-write-said-not-applied.md) | A write that had applied failed with an error that matched `ErrNotApplied`. |
| [P2](P2-two-calls-share-a-key-after-a-loss.md) | After a restore or a recovery, one payment got the idempotency key of another. |
| [P2b](P2b-a-release-stands-for-its-loss.md) | After one recovery, a chain of runs was held at every link. |
| [P3, N1](P3-N1-a-step-that-fails-in-a-visit-goes-round.md) | A step that failed during a visit went round for ever. |
| [P4](P4-renewals-behind-a-large-step.md) | On a narrow link, a worker lost its lease to its own step. |
| [P5, lead 17](P5-lead17-kills-in-a-split.md) | Plain kills in a split left the new half down. |
| [PP1](PP1-a-half-that-forks-after-a-vouch.md) | After a power cut in a split, `vouch --all` reported success and left the new half stopped. |
| [PP2](PP2-a-removal-is-saved-late.md) | After a power cut, a directory of one replica waited for a node that had just been removed. |
| [PP3](PP3-a-release-needs-every-partition.md) | `workflow release` released no run while any partition was down. |
| [Q1](Q1-order-key-and-workflows.md) | Jobs with one order key ran all at once if a workflow took them. |
| [Q2, Q6](Q2-Q6-a-pop-says-that-no-job-is-ready.md) | A pop said that no job was ready while some were. |
| [Q3](Q3-a-busy-key-makes-a-transaction-too-large.md) | A transaction within the limits was too large on a busy key. |
| [Q4](Q4-live-watch-truncated.md) | A watch that had missed nothing failed as truncated. |
| [Q5](Q5-redrive-all.md) | RedriveAll left dead letters out, and revived others twice. |
| [Q7](Q7-fair-turns-after-removals.md) | After pops by route, one tenant's job waited behind another's whole backlog. |
| [Q8](Q8-expired-key-after-an-outage.md) | After an outage, linearizable reads returned keys that had expired during it. |
| [Q9](Q9-stopping-member-shares-its-stream.md) | A member that was stopping lost its stream while its handler ran. |
| [Q10](Q10-dead-member-shown-as-owner.md) | On an idle partition, a dead member was shown as a stream's owner for minutes. |
| [QQ1](QQ1-an-outage-that-one-clock-hides.md) | Open: after a reboot of all, one slow clock of the two that answer lets a key outlive its TTL. |
| [R1](R1-bad-sector.md) | A replica that met an unreadable sector stayed down for good. |
| [R2, R3, O6](R2-R3-O6-no-way-out-of-a-standstill.md) | A group without a leader had no named way out. |
| [R4](R4-snapshot-spreads-damage.md) | A snapshot carried one disk's damage to a sound replica. |
| [RW2](RW2-a-lowering-keeps-a-damaged-copy.md) | Going from three replicas to one kept a copy that nobody had checked. |
| [R5, S1](R5-S1-silent-nodes-are-fenced.md) | A node that was silent at a vouch or a refusal came back as if nothing had happened. |
| [R5b](R5b-a-vouch-counts-as-a-loss.md) | After a vouch for an old disk, a call got the idempotency key of a lost one. |
| [R5c](R5c-two-vouches-make-rival-histories.md) | A second vouch with clocks set back lost what was written after it. |
| [S2](S2-a-repeated-restore-trusts-the-cache.md) | A repeated restore trusted files whose sync had failed. |
| [S3](S3-a-stall-passes-for-damage.md) | A stall made the scrub condemn a sound replica. |
| [S4](S4-second-refusal.md) | A second refusal in one entry dropped another item. |
| [SS1](SS1-a-vouch-gives-up-before-its-node.md) | A vouch for one node gave up after 15 s, while the node waited 30 s for a replica to open. |
| [T1, K3](T1-K3-pops-with-dead-leases.md) | `popFrom` in TypeScript, and a pop in a transaction, handed out jobs that others held. |
| [T2](T2-a-run-spun-on-a-failure-too-large.md) | A TypeScript run whose error could not be stored was replayed for ever. |
| [T3](T3-a-commit-with-a-codec-gave-a-placeholder.md) | A TypeScript commit with a codec gave a placeholder. |
| [T4](T4-a-typo-in-a-step-failed-the-run.md) | In TypeScript, a bug in a step failed the run for good. |
| [T5](T5-new-group-skips-lost-records.md) | A group at position 0 skipped lost records without an error. |
| [T8](T8-snapshot-floods-a-slow-link.md) | A snapshot flooded a slow link, and never arrived. |
| [TY3](TY3-a-busy-parent-never-got-its-room-back.md) | A busy parent never got its room back from a child that waited for it. |
| [U1, U3](U1-U3-recalled-jobs-stand-in-the-way.md) | After a pause of its consumers, a limited queue ignored priorities, and refused pops in transactions. |
| [V1](V1-a-step-that-replaces-a-child.md) | A run waited for ever for a child that its own step had replaced. |
| [V2](V2-one-origin-for-each-start.md) | Two runs had the same uid and the same idempotency keys. |
| [V3](V3-followers-that-are-gone.md) | Parents that had ended filled the list of a shared child. |
| [V4](V4-blocked-forks-keep-permits.md) | Forks that an older worker had met passed their limit. |
| [V5, V6](V5-V6-successors.md) | A run that waited for its id was not treated as a run. |
| [V7](V7-refused-messages.md) | A run whose step's message was refused could never be ended. |
| [VV1](VV1-an-errors-own-marshaler.md) | An error whose marshaler wrote its message blocked its run. |
| [VV2, VV3](VV2-VV3-answers-that-wait-in-line.md) | In TypeScript, an answer's wait in line timed its call out, and a signal let all answers go at once. |
| [VX1](VX1-a-forged-call-moves-leads.md) | A stranger's forged call made a node with an expired certificate take leads. |
| [W1](W1-a-closed-link-still-brought-calls.md) | A revoked token got through a link that was being closed. |
| [W14](W14-steps-that-won-only-by-luck.md) | A step on a busy key starved if it looked up another key, was refused at its site, or touched two routes. |
| [W2](W2-cluster-wait-after-a-recovery.md) | `cluster wait` returned while a group had one replica. |
| [W3](W3-slow-client-clock.md) | A slow clock left a client without the outcome of a write. |
| [W4](W4-ttl-beside-a-fast-clock.md) | A TTL that was set beside a fast clock did not count an outage. |
| [W5](W5-a-deposed-leaders-records-are-skipped.md) | After a recovery from a deposed leader, a reader skipped records. |
| [W5b](W5b-no-step-beyond-the-mark.md) | After a leap by a fast clock, a deposed leader's write had the version of a lost one. |
| [W6](W6-two-kills-after-a-reboot.md) | After a reboot, two kills from outside quarantined a sound replica. |
| [W8](W8-a-newcomer-halts.md) | A node of the true side stopped its replicas because its saved layout was a little old. |
| [W9](W9-a-timely-signal-lost.md) | Beside a fast clock, a signal that was just in time lost to its deadline. |
| [W10](W10-a-late-confirmation-breaks-no-links.md) | A node that confirmed a revocation late kept its links to one that had not heard. |
| [W11](W11-a-recovery-waits-for-a-hundred-syncs.md) | On a slow disk, a recovery waited for a sync of each table, twice. |
| [W12](W12-a-voter-is-replaced-while-another-is-silent.md) | A working voter was replaced while another member was silent. |
| [W13](W13-a-command-gives-up-at-one-nodes-doubt.md) | An operator's command gave up when one node could not tell its outcome, though others could. |
| [X1](X1-end-of-stream-frames.md) | A stranger ran a node out of memory with end-of-stream frames. |
| [X2, X3, X4, X9](X2-X3-X4-X9-uncounted-work.md) | Small requests started work that nothing counted. |
| [X5](X5-colliding-labels.md) | Two queue names made `/metrics` fail for everybody. |
| [X6](X6-repeated-cancel.md) | A repeated cancel undid a pause. |
| [X7](X7-a-revoked-token-recovers.md) | A revoked admin's token could stop the cluster from a node that was cut off. |
| [X8, T6, X12](X8-T6-X12-stalled-requests.md) | Requests that made no progress kept the memory that others waited for. |
| [X8](X8-shares-for-tenants.md) | X8, continued: one token or namespace kept large values from all others. |
| [X10, H11](X10-H11-pages-from-many-partitions.md) | A page from each partition was too much for one request. |
| [X11](X11-padded-lease.md) | A lease with megabytes of leading zeros left a run that nobody could end. |
| [XX1](XX1-an-error-that-is-trusted.md) | An error that is trusted can still lose a field. |
| [Y1](Y1-the-version-of-an-input.md) | An input was stamped with the version of a worker that had not made it. |
| [Y3](Y3-a-second-round-of-calls-on-a-full-history.md) | A deploy amid a wide parallel step blocked its run, and so did large failures. |
| [Y4](Y4-fields-that-json-drops.md) | TypeScript lost a field to a `toJSON` with a list of names, and the fields of an array. |
| [YY1](YY1-more-methods-without-their-other-half.md) | The Go SDK accepted more values that can be written and not read. |
| [YY2, YY4](YY2-YY4-one-line-for-all.md) | In TypeScript, answers and calls waited behind a whole backlog. |
| [YY3](YY3-blocks-after-an-outside-await.md) | In TypeScript, blocks that follow an outside await add up. |
| [Z1, Z2](Z1-Z2-members-that-a-vouch-gave-up.md) | A move that a vouch had given up left a group without a way on. |
| [Z3](Z3-a-backlog-beside-live-work.md) | A backlog that nobody pops slows another key's jobs. |
| [Z4](Z4-a-late-pop-woke-no-job.md) | A pop late in a large transaction never got a recalled job. |
| [ZZ1](ZZ1-a-disk-from-before-a-recovery.md) | Going on from a disk from before a recovery gave out versions and epochs again, or lower ones. |
| [eviction](an-evicted-connection-reads-on.md) | An evicted connection went on reading until it was closed. |
| [lead 4](lead4-a-transaction-in-doubt-ran-again.md) | A transaction in doubt was run again. |
| [lead 8](lead8-held-back-steps-at-a-split.md) | A reply that was held back outlasted a split. |
| [lead 9](lead9-abandoned-pop-across-a-split.md) | A pop that was abandoned across a split cost its job an attempt. |
| [lead 11](lead11-four-wrong-answers-in-typescript.md) | Four wrong answers in the TypeScript SDK. |
| [lead 13](lead13-flags-in-base-ten.md) | The command line read the flag `010` as 8. |
| [lead 13](lead13-schedules.md) | Two schedules could share their run ids, and an interval could be negative. |
| [lead 14](lead14-token-from-a-fast-clock.md) | A token that was made through a node whose clock was ahead lived longer. |
| [lead 15](lead15-older-code-drops-fields-of-an-input.md) | Older code dropped fields of an input that newer code had made. |
| [lead 16](lead16-a-dropped-split-is-reported-as-done.md) | `cluster split` reported a split that a recovery had dropped. |
| [lead 18](lead18-a-replica-is-never-started.md) | A replica that was never started. |
| [lead 19](lead19-a-late-failure-of-a-restore.md) | A restore that failed late could not be repeated. |
| [lead 20](lead20-a-removed-nodes-place.md) | An empty node took up the place of a removed one. |
| [lead 22](lead22-large-group-slow-link.md) | A large group on a slow link never saved its positions. |
| [lead 23](lead23-scrubs-and-restarts.md) | Restarts hid that no scrub ended. |
| [lead 25](lead25-queues-of-many-partitions.md) | A flood that was spread over many partitions had no bound for the node. |
| [lead 26](lead26-scrapes-flows-and-terminals.md) | Stalled scrapes, forged flows, raw control characters, and a removed node's certificate. |
| [lead 27](lead27-a-quota-is-no-failed-disk.md) | A quota counted as a failed disk. |
| [lead 29](lead29-a-calls-key-outlives-its-record.md) | A write under a call's key can apply twice. |
| [lead 30](lead30-a-refused-write-can-come-back.md) | The report of a recovery did not say that a refused write can come back. |

## Since format 5

| entry | what it is about |
|---|---|
| [merge](a-retain-is-invalid-before-it-is-denied.md) | A transaction that would remove a bound was called invalid where it was denied. |
| [merge](a-split-moves-a-replica-to-a-full-disk.md) | A split moved a stalled replica to a disk without room, and then waited for room there. |
| [PU1-canceled-parent-leaves-its-children](PU1-canceled-parent-leaves-its-children.md) | PU1: a canceled parent was compensated while its children went on |
| [PU10-a-byte-order-mark](PU10-a-byte-order-mark.md) | PU10: a certificate with a byte order mark was refused |
| [PU2-older-code-erases-a-field](PU2-older-code-erases-a-field.md) | PU2: older code erased a field of a key |
| [PU7-a-full-history-blocks](PU7-a-full-history-blocks.md) | PU7: a full history refunded a sound run |
| [PU8-cron-steps](PU8-cron-steps.md) | PU8: a cron expression with a step starts runs on other days |
| [PU9-the-command-line-in-pipes](PU9-the-command-line-in-pipes.md) | PU9: `kv get` added a byte to a file, and other faults in pipes |
| [PY1-PY2-turns-on-a-busy-key](PY1-PY2-turns-on-a-busy-key.md) | PY1 and PY2: two more ways to starve on a busy key |
| [PY4-a-refusal-is-no-proof](PY4-a-refusal-is-no-proof.md) | PY4: a rollback dropped a set from an input whose type decodes itself |
| [PY5-a-forged-call-after-a-wrong-authority](PY5-a-forged-call-after-a-wrong-authority.md) | PY5: a stranger could move leads, once a node had another authority's certificates |
| [PY6-restored-parent-gives-its-child-new-keys](PY6-restored-parent-gives-its-child-new-keys.md) | PY6: after a restore, a child's payment got a new key |
| [a-slow-link-looks-like-a-wrong-clock](a-slow-link-looks-like-a-wrong-clock.md) | An operator on a slow link could never recover |
| [an-sdk-that-is-too-old](an-sdk-that-is-too-old.md) | An SDK that is too old, or too new, spoils runs |
| [bounds-that-drop-each-other](bounds-that-drop-each-other.md) | A bound of 0 removed a limit, and setting one bound dropped the others |
| [bugs](bugs.md) | Bugs, and how they were found |
| [a-booking-with-three-legs](a-booking-with-three-legs.md) | The bookings in Python and TypeScript charged for orders that they could not carry |
| [leads](leads.md) | Leads |
| [fork-of-a-child-escapes-its-parent](fork-of-a-child-escapes-its-parent.md) | The fork of a child escaped its parent |
| [an-heir-drops-a-committed-entry](an-heir-drops-a-committed-entry.md) | `--drop-unconfirmed` dropped what another survivor knew to be committed |
| [PU3-slow-call-repeats](PU3-slow-call-repeats.md) | A call of over 30 seconds had its effect without end |
| [PU4-blocking-step](PU4-blocking-step.md) | A TypeScript step that blocked for 3 seconds was never recorded |
| [PU5-two-copies](PU5-two-copies.md) | Two copies of the TypeScript SDK did not know each other's errors |
| [PU6-stop-makes-dead-letter](PU6-stop-makes-dead-letter.md) | An orderly stop made a dead letter of a sound job |
| [PY3-slow-codec](PY3-slow-codec.md) | A slow payload codec made dead letters that no handler had seen |
| [a-deploy-undid-a-parents-failure](a-deploy-undid-a-parents-failure.md) | A deploy could undo a failure that had canceled children |
| [large-results-block-or-fail](large-results-block-or-fail.md) | A test of large results raced the rule for full histories |
| [a-call-for-a-job-that-the-run-has-lost](a-call-for-a-job-that-the-run-has-lost.md) | A call ran for a job that its run had lost |
| [a-pipe-that-is-never-read](a-pipe-that-is-never-read.md) | `stream consume --limit` passed records that its reader never read |
| [a-wait-for-a-rival-through-other-runs](a-wait-for-a-rival-through-other-runs.md) | Under a full limit, A waited for ever for a B that waited for another A |
| [rivals-that-read-another-key-first](rivals-that-read-another-key-first.md) | A slow transaction starved behind rivals that read another key first |
| [trials-on-a-starved-machine](trials-on-a-starved-machine.md) | Three failures on a starved machine |
| [a-list-shows-another-runs-step](a-list-shows-another-runs-step.md) | A list of runs showed another run's open step |
| [the-fuzzer-and-stand-in-forks](the-fuzzer-and-stand-in-forks.md) | The fuzzer took a wait for a forked child to be stuck |
| [spare-rows-of-many-partitions](spare-rows-of-many-partitions.md) | One large pop cost each partition megabytes for good |
| [python-tests-on-a-crowded-core](python-tests-on-a-crowded-core.md) | Python's tests failed on a crowded core |
| [a-read-that-is-attempted-again-skips-records](a-read-that-is-attempted-again-skips-records.md) | A stream's read skipped records when it was attempted again |
| [lowered-retentions-freed-little](lowered-retentions-freed-little.md) | Lowering the retentions freed little history, which is no fault |
| [the-fuzzer-lagged-behind-two-fixes](the-fuzzer-lagged-behind-two-fixes.md) | The fuzzer took two sound outcomes for faults |
| [the-fuzzer-and-undecided-waits](the-fuzzer-and-undecided-waits.md) | The fuzzer took an undecided wait for a missed timer |
| [a-stale-read-after-a-carried-wait](a-stale-read-after-a-carried-wait.md) | A stale read could miss a child's writes after a carried wait |
| [no-run-stayed-in-a-small-worker](no-run-stayed-in-a-small-worker.md) | No run stayed in a worker with a small `MaxRuns` |
| [a-leader-whose-fetch-hangs-leads-on](a-leader-whose-fetch-hangs-leads-on.md) | A leader whose fetch hung kept the lead for ever |
| [several-turns-before-the-raise](several-turns-before-the-raise.md) | Turns on several keys failed transactions before the raise |
| [KN76-two-tests-excused-a-blocked-loop](KN76-two-tests-excused-a-blocked-loop.md) | two tests of the conformance suite would have excused an SDK that blocks its own loop |
| [a-backup-that-cannot-link](a-backup-that-cannot-link.md) | A backup failed if it could not link a file, and blamed a sound node |
| [slow-checks-break-a-transfer](slow-checks-break-a-transfer.md) | A transfer broke off while its sender was checking files |
| [a-raise-waits-for-a-move](a-raise-waits-for-a-move.md) | A raise waited for every snapshot of a move |
| [a-read-outlives-its-caller-in-a-fetch](a-read-outlives-its-caller-in-a-fetch.md) | A read that waited for the disk outlived its caller |
| [many-small-files-slow-a-rebuild](many-small-files-slow-a-rebuild.md) | Many small files made a rebuild too slow |
| [GO6-GO14-in-typescript-and-python](GO6-GO14-in-typescript-and-python.md) | TypeScript and Python erased a field of a first input, and hid that an update had applied |
| [bulk-share-left](bulk-share-left.md) | A partition's share of a bulk action stayed for ever |
| [typescript-promises-that-never-settle](typescript-promises-that-never-settle.md) | A promise that never settled kept a TypeScript process alive, and its step's name put off |
| [a-held-back-request-had-no-refusal](a-held-back-request-had-no-refusal.md) | A request that was held back for a remote worker crashed its node |
| [a-full-backlog-left-a-push-in-doubt](a-full-backlog-left-a-push-in-doubt.md) | A full backlog left a push in doubt |
| [bulk-begins-again](bulk-begins-again.md) | A finished bulk action began again after its retention |
| [compaction-turns-held](compaction-turns-held.md) | Hung compactions stopped every store of a node |
| [a-failing-node-log-stops-replicas-again](a-failing-node-log-stops-replicas-again.md) | A node's log that kept failing stopped its replicas again and again |
| [a-link-outlives-a-common-history](a-link-outlives-a-common-history.md) | A node's link outlived the history that it was dialed in |
| [dropped-replies-missed-receipts](dropped-replies-missed-receipts.md) | The lab's dropped replies missed the receipts on a node's link |
| [small-moves-wait-in-line](small-moves-wait-in-line.md) | Small moves waited in line like large ones |
| [waiting-calls-stacks](waiting-calls-stacks.md) | The calls that waited for a slot were not charged for their stacks |
| [an-outage-during-a-block-cost-the-lease](an-outage-during-a-block-cost-the-lease.md) | An outage during a blocking call cost a TypeScript worker its lease |
| [a-python-program-that-ended-failed-its-steps](a-python-program-that-ended-failed-its-steps.md) | A Python program that canceled all its tasks failed the steps in progress |
| [a-remote-worker-waited-for-its-own-memory](a-remote-worker-waited-for-its-own-memory.md) | A remote worker's link waited for memory that only its own next frames would free |
| [a-plain-wait-replays-a-select](a-plain-wait-replays-a-select.md) | A plain wait could take a select's outcome for its own |
| [python-crashed-on-a-freed-message-class](python-crashed-on-a-freed-message-class.md) | Python crashed on a message class that had been freed |
| [a-remote-workers-node-cost-it-its-leases](a-remote-workers-node-cost-it-its-leases.md) | A node's restart, or its want of memory, counted as a crash of its Python workers |
| [a-busy-event-loop-lost-its-links](a-busy-event-loop-lost-its-links.md) | A busy event loop lost its links, and redialing kept it busy |
| [followers-shared-their-bytes](followers-shared-their-bytes.md) | Go followers decoded the same bytes |
| [a-long-seed-was-taken-for-a-runaway](a-long-seed-was-taken-for-a-runaway.md) | A long seed was taken for a runaway |
| [seeds-that-did-not-replay](seeds-that-did-not-replay.md) | Some seeds did not replay their runs |
| [an-old-worker-replays-a-select](an-old-worker-replays-a-select.md) | A worker of format 5 took a select's outcome for its wait's |
| [bulk-begins-again-under-a-longer-retention](bulk-begins-again-under-a-longer-retention.md) | A finished bulk action began again once the retention was raised |
| [old-damage-in-the-nodes-log](old-damage-in-the-nodes-log.md) | Damage to a note that nobody needed cost a node all its busy replicas |
| [scans-over-shed-rows](scans-over-shed-rows.md) | After a lopsided split, one entry can step over all of the other half's runs |
| [conformance-swamped-its-own-subjects](conformance-swamped-its-own-subjects.md) | The conformance suite swamped its own subjects |
| [a-copy-of-a-claim-was-not-answered](a-copy-of-a-claim-was-not-answered.md) | The copy of a claim did not hear what the original had taken |
| [a-frozen-idle-worker-kept-a-run-too-long](a-frozen-idle-worker-kept-a-run-too-long.md) | A frozen idle worker could hold a run 5.1 s after it froze |
| [python-lapsed-lease-cost-no-attempt](python-lapsed-lease-cost-no-attempt.md) | In Python, a handler that lost its lease used no attempt |
| [a-crowd-on-a-busy-key-elsewhere](a-crowd-on-a-busy-key-elsewhere.md) | A crowd on a busy key elsewhere hardly moved on a slow cluster |
| [KN38-put-off-flush-after-a-move](KN38-put-off-flush-after-a-move.md) | A change of members may wait two minutes for its flush |
| [an-old-manifest-hides-the-end](an-old-manifest-hides-the-end.md) | An old manifest hides the end of a log |
| [typescript-lost-leases-on-starved-cores](typescript-lost-leases-on-starved-cores.md) | TypeScript lost the leases of blocking code on starved cores |
| [tags-are-not-the-order-on-a-link](tags-are-not-the-order-on-a-link.md) | Commands in a moving line were sent again |
| [BU10-a-damaged-blob-file](BU10-a-damaged-blob-file.md) | A backup took a damaged blob file |
| [BU3-an-interval-of-zero](BU3-an-interval-of-zero.md) | A schedule of format 1 vanished |
| [BU4-a-release-resumed-a-forked-run](BU4-a-release-resumed-a-forked-run.md) | A release resumed a run that had been forked |
| [BU5-LD6-LD14-a-pause-had-one-reason](BU5-LD6-LD14-a-pause-had-one-reason.md) | A pause kept only its first reason, and any remedy ended it |
| [BU6-a-release-missed-runs-with-a-step-out](BU6-a-release-missed-runs-with-a-step-out.md) | A release missed runs that had a step out |
| [BU8-LD5-KN11-new-keys-after-a-loss](BU8-LD5-KN11-new-keys-after-a-loss.md) | After a loss, calls had new keys and nothing was paused |
| [BU9-lists-were-empty-after-a-raise](BU9-lists-were-empty-after-a-raise.md) | After a raise from format 5, searches left out every run of a quiet partition |
| [a-handler-was-canceled-after-its-own-ack](a-handler-was-canceled-after-its-own-ack.md) | A handler was canceled after it had acked its own job |
| [CB1-python-rounded-a-number](CB1-python-rounded-a-number.md) | A Python transaction rounded a number that it never touched |
| [CB1-typescript-rounds-a-decimal](CB1-typescript-rounds-a-decimal.md) | A TypeScript transaction rounded a decimal that it never touched |
| [python-without-a-thread-or-its-loop](python-without-a-thread-or-its-loop.md) | A Python worker without a thread to spare failed its steps, and one whose loop was taken hung for good |
| [CB7-object-as-a-key](CB7-object-as-a-key.md) | `transactOnce` took all objects for one key |
| [CO1-a-replaced-process-reports](CO1-a-replaced-process-reports.md) | A replaced process answered for its successor |
| [CO2-a-replaced-process-takes-the-links](CO2-a-replaced-process-takes-the-links.md) | A replaced process cut its successor off |
| [CO3-another-clusters-refusal](CO3-another-clusters-refusal.md) | Another cluster at a former address closed clients for good |
| [CO4-another-server-answers-a-ping](CO4-another-server-answers-a-ping.md) | Any server's answer passed for a node's |
| [CO5-a-wiped-node-joins-a-caller](CO5-a-wiped-node-joins-a-caller.md) | A wiped node joined the wrong cluster |
| [CO6-a-dead-name-server](CO6-a-dead-name-server.md) | No client connected while the first name server was down |
| [CO7-another-time-namespace](CO7-another-time-namespace.md) | A restart in another time namespace put log time ahead |
| [DV6-a-lowered-retention](DV6-a-lowered-retention.md) | A lowering undid a raise for existing keys |
| [GO13-numbers-in-an-interface](GO13-numbers-in-an-interface.md) | Some numbers in an interface came back as others |
| [GO16-WF19-work-that-outlasts-its-step](GO16-WF19-work-that-outlasts-its-step.md) | A refund overtook a lost worker's call, or an outbox |
| [GO2-older-code-moves-a-struct](GO2-older-code-moves-a-struct.md) | Older code that moved a struct erased its newer field, or gave it to another |
| [GO24-own-encoding-erases-a-field](GO24-own-encoding-erases-a-field.md) | Older code erased a field of a type with its own encoding |
| [GO25-null-field-fails-a-swap](GO25-null-field-fails-a-swap.md) | A new field that was null made swaps with an idempotency key fail |
| [GO27-list-loses-its-last-elements](GO27-list-loses-its-last-elements.md) | Older code erased the last elements of a list that decodes itself |
| [GO4-values-that-never-read-back](GO4-values-that-never-read-back.md) | Go stored values that it could never read back |
| [GO5-newer-json-methods](GO5-newer-json-methods.md) | A transaction brought back what its code had deleted |
| [IF1-two-small-requests-crash-a-node](IF1-two-small-requests-crash-a-node.md) | Two small transactions on a thin link crashed the node |
| [IF4-a-revoked-tokens-calls](IF4-a-revoked-tokens-calls.md) | A revoked token's writes applied when a cut healed |
| [IF5-waits-without-callers](IF5-waits-without-callers.md) | Short polls left their waits at the leader |
| [IF6-repeats-of-a-large-pop](IF6-repeats-of-a-large-pop.md) | Repeats of a large pop took a node past its memory |
| [IF7-dropped-guards](IF7-dropped-guards.md) | Guards against repeats were dropped |
| [IF9-a-bulk-stops-refusal](IF9-a-bulk-stops-refusal.md) | A stop with too long an id had an unknown outcome |
| [KN1-a-race-swallowed-signals](KN1-a-race-swallowed-signals.md) | A race swallowed the signals that its losers had read |
| [KN2-a-used-key-with-another-payload](KN2-a-used-key-with-another-payload.md) | A signal with a used key and another payload was dropped |
| [KN20-an-sdk-of-format-1-is-let-in](KN20-an-sdk-of-format-1-is-let-in.md) | An SDK of format 1 was often let in, and misread runs |
| [KN6-one-damaged-record-of-the-shared-log](KN6-one-damaged-record-of-the-shared-log.md) | One damaged record in a node's shared log could cost all its busy replicas |
| [KN8-missed-starts](KN8-missed-starts.md) | A schedule skipped all but 100 missed starts |
| [LD13-settings-that-a-vouch-gave-up](LD13-settings-that-a-vouch-gave-up.md) | A partition kept settings that a vouch had given up |
| [LD15-given-up-writes-behind-the-log](LD15-given-up-writes-behind-the-log.md) | Given-up writes were deleted once the log was truncated |
| [LD16-a-restored-interval](LD16-a-restored-interval.md) | A restored interval charged past periods under new keys |
| [LD2-python-sent-a-condition-in-the-clear](LD2-python-sent-a-condition-in-the-clear.md) | Python sent an outbox's `if_value` in the clear |
| [LD7-a-space-in-an-interval](LD7-a-space-in-an-interval.md) | An extra space let a fraction be cut |
| [LD8-misspelled-options](LD8-misspelled-options.md) | A misspelled option was dropped in JavaScript |
| [LD9-a-copy-replaces-the-state](LD9-a-copy-replaces-the-state.md) | An operator's copy replaced the state |
| [LG1-a-split-copies-a-short-manifest](LG1-a-split-copies-a-short-manifest.md) | A split copied a short manifest |
| [LG2-a-lone-replica-trusts-an-old-folder](LG2-a-lone-replica-trusts-an-old-folder.md) | A lone replica served an old folder |
| [LG5-opening-deletes-sound-files](LG5-opening-deletes-sound-files.md) | Opening a damaged store deleted its sound files |
| [LG6-a-survey-shows-an-older-state](LG6-a-survey-shows-an-older-state.md) | Debug showed a damaged store as sound |
| [LG7-a-lone-voter-is-set-aside](LG7-a-lone-voter-is-set-aside.md) | A lone voter was set aside for good |
| [late-successes-in-python-and-typescript](late-successes-in-python-and-typescript.md) | Python and TypeScript dropped a late success once its run had left the worker |
| [OP1-a-drain-doubles-a-zone](OP1-a-drain-doubles-a-zone.md) | A drain put two replicas into one zone |
| [OP2-a-returning-node-deletes-given-up-writes](OP2-a-returning-node-deletes-given-up-writes.md) | A returning node deleted given-up writes |
| [OP4-a-vouch-skips-lone-replicas](OP4-a-vouch-skips-lone-replicas.md) | Lone replicas missed the leap of a vouch |
| [OP5-a-move-deletes-what-was-set-aside](OP5-a-move-deletes-what-was-set-aside.md) | A move deleted what had been set aside |
| [OP6-ready-while-a-leaving-voter-is-needed](OP6-ready-while-a-leaving-voter-is-needed.md) | /readyz let a rolling restart stop a partition |
| [OP9-no-detour-with-one-replica](OP9-no-detour-with-one-replica.md) | With one replica, no detour was tried |
| [CX2-CX8-a-canceled-read-blocked-a-commit](CX2-CX8-a-canceled-read-blocked-a-commit.md) | a read that was canceled blocked a Python commit's run |
| [CX4-CX5-cleanups-in-python](CX4-CX5-cleanups-in-python.md) | Python blocked a cleanup that fails through a helper, and 3.14 took any step at an exit |
| [OT5-backups-under-a-fast-clock](OT5-backups-under-a-fast-clock.md) | One backup under a fast clock deleted all others, and one bad sector could spoil them all |
| [PT11-PT21-LD1-US2-bugs-that-did-not-block](PT11-PT21-LD1-US2-bugs-that-did-not-block.md) | Python's lists of exceptions had gaps |
| [PT15-a-step-on-a-bugs-way-out](PT15-a-step-on-a-bugs-way-out.md) | A `finally` recorded its step while a typo was on its way out |
| [PT16-an-attribute-with-a-default-was-dropped](PT16-an-attribute-with-a-default-was-dropped.md) | Python dropped an attribute that had a default in its class |
| [PT2-PT12-waits-that-went-wrong](PT2-PT12-waits-that-went-wrong.md) | A Python wait failed on `datetime.max`, and blocked on an `assert` |
| [PT20-a-forked-client-lost-writes](PT20-a-forked-client-lost-writes.md) | A forked client confirmed writes that never applied |
| [PT3-CB10-a-codec-changed-a-failure](PT3-CB10-a-codec-changed-a-failure.md) | A codec's error changed a failure in Python |
| [PT7-a-failing-guard-passed-the-put](PT7-a-failing-guard-passed-the-put.md) | Python erased an unknown field when the guard itself failed |
| [PT8-PT17-a-stop-counted-as-a-failure](PT8-PT17-a-stop-counted-as-a-failure.md) | A Python program's stop failed its steps and jobs |
| [RC2-a-stale-read-after-a-count](RC2-a-stale-read-after-a-count.md) | A stale read missed the writes of a run that had been counted as completed |
| [RC6-a-write-sleeps-after-an-outage](RC6-a-write-sleeps-after-an-outage.md) | After an outage, a Go write slept until its deadline |
| [TG1](TG1-a-time-was-put-into-a-text.md) | A stored time replaced a text that the code had written. |
| [TG2](TG2-a-callers-value-lost-its-guard.md) | A higher version still converted a caller's value. |
| [TG3](TG3-a-round-amount-was-refused.md) | Go was refused its own round amount. |
| [TG4](TG4-two-times-in-a-millisecond.md) | Two times in a millisecond refused an edit of neither. |
| [TG5](TG5-a-tidied-write-was-no-repeat.md) | A tidied write was no repeat of itself. |
| [TG6](TG6-a-first-put-stored-a-fallback.md) | A first put stored an enum's fallback. |
| [TL1](TL1-an-old-worker-ran-a-newer-input.md) | An old worker ran a newer input without its field. |
| [TL4, TL5](TL4-TL5-a-first-put-filled-in.md) | A first put filled in or stripped empty fields. |
| [TL7, TL8, TL10](TL7-TL8-TL10-an-untouched-value-was-respelled.md) | An untouched value was respelled. |
| [TL2, TL3, TL6, TL9](TL2-TL3-TL6-TL9-open-refusals-of-values.md) | Four needless refusals of values, which are open. |
| [TS10-check-passes-a-failing-branch](TS10-check-passes-a-failing-branch.md) | `checkHistory` passed code that failed after a branch's last step |
| [TS12-misuse-found-at-sending](TS12-misuse-found-at-sending.md) | A mistake that was found as a step was sent failed its run for good |
| [TS13-private-fields](TS13-private-fields.md) | An object was stored without its private fields |
| [TS4-stop-drops-acks](TS4-stop-drops-acks.md) | A stop dropped the acks of handlers that had succeeded |
| [TS6-logger-blocks-runs](TS6-logger-blocks-runs.md) | A logger that wrote to Keelson blocked runs |
| [US1-booking-keeps-the-money](US1-booking-keeps-the-money.md) | The booking example kept a canceled booking's money |
| [US11-refund-with-a-bound](US11-refund-with-a-bound.md) | The guide's transfer could be refused its refund |
| [US12-recipe-skips-a-gap](US12-recipe-skips-a-gap.md) | The recipe for handling records once skipped payments after a recovery |
| [US13-cart-is-lost](US13-cart-is-lost.md) | The example's cart was lost if the customer clicked again |
| [US3-generator-handlers](US3-generator-handlers.md) | A handler that was a generator had its jobs acked without running |
| [US4-null-in-a-bulk-filter](US4-null-in-a-bulk-filter.md) | A null in a bulk filter terminated every customer's runs |
| [US6-a-busy-branch-hid-a-blocked-run](US6-a-busy-branch-hid-a-blocked-run.md) | A busy branch hid a blocked run |
| [WF1-WF2-GO1-WF14-LD11-a-race-and-its-compensations](WF1-WF2-GO1-WF14-LD11-a-race-and-its-compensations.md) | Compensations in a race overtook the work that they undo |
| [WF10-the-fork-of-a-used-run](WF10-the-fork-of-a-used-run.md) | Forking a run that a parent's start had used failed that parent |
| [WF13-a-step-overtook-a-backlog](WF13-a-step-overtook-a-backlog.md) | A step overtook the start of its run's child |
| [WF15-a-forgotten-bulk-action](WF15-a-forgotten-bulk-action.md) | A bulk action ignored a raised retention |
| [WF17-a-repeated-claim-handed-over-a-paused-run](WF17-a-repeated-claim-handed-over-a-paused-run.md) | The repeat of a claim handed over a paused run |
| [WF18-KN12-KN13-forks-outside-their-scope](WF18-KN12-KN13-forks-outside-their-scope.md) | Forks and strays that compensations knew nothing of |
| [WF3-an-update-outlives-its-run](WF3-an-update-outlives-its-run.md) | The repeat of an answered update was "not applied" once its run was removed |
| [WF4-a-small-result-in-a-full-history](WF4-a-small-result-in-a-full-history.md) | A child's small result became an error in a full history |
| [WF5-WF6-LD12-an-end-that-waited-for-a-step](WF5-WF6-LD12-an-end-that-waited-for-a-step.md) | Readers disagreed about a run whose end waited for a step |
| [typescript-endings-had-no-one-place](typescript-endings-had-no-one-place.md) | TypeScript judged the end of the user's code in seven places |
| [CX3-a-slow-codec-in-python](CX3-a-slow-codec-in-python.md) | in Python, a slow codec failed a commit, and let a popped job's lease run out |
| [WF7-WF11-WF12-KN26-rivals-were-predicted-once](WF7-WF11-WF12-KN26-rivals-were-predicted-once.md) | Limits deadlocked parents with their children |
| [WF8-one-follower-counted-as-many](WF8-one-follower-counted-as-many.md) | One run that used a shared child 64 times counted as 64 runs |
| [WF9-a-bulk-action-began-everywhere-at-once](WF9-a-bulk-action-began-everywhere-at-once.md) | A bulk action treated one run in every partition at once |
| [a-failed-compensation-vanished](a-failed-compensation-vanished.md) | A compensation that failed for good vanished with its run |
| [a-leader-with-slow-links-kept-its-lead](a-leader-with-slow-links-kept-its-lead.md) | A leader with slow links once kept its lead |
| [open](open.md) | Open bugs |
| [BU1-a-restored-run-continues-as-new-elsewhere](BU1-a-restored-run-continues-as-new-elsewhere.md) | A restored run continues as new one turn later, so it charges again under a new key, and later calls get each other's keys |
| [BU11-old-sdk-reads-a-race](BU11-old-sdk-reads-a-race.md) | An old TypeScript SDK threw at the history of a race |
| [BU2-a-restored-run-denies-a-call-that-it-made](BU2-a-restored-run-denies-a-call-that-it-made.md) | After a restore, a call that the lost history made fails as "not made", so a popped job is charged twice and never refunded |
| [BU7-no-advice-to-continue-as-new-before-the-raise](BU7-no-advice-to-continue-as-new-before-the-raise.md) | Until the raise, `ShouldContinueAsNew` stays false in a loop that waits, so a program that follows the changelog has its runs fail |
| [CB8-consume-fails-at-an-encoded-record](CB8-consume-fails-at-an-encoded-record.md) | Stream consume failed at the first record of a payload codec |
| [CL1-CL5-an-unset-enum](CL1-CL5-an-unset-enum.md) | An unset enum was refused where it was only read, and stored where it was written |
| [CL10-a-passing-codec-error-replaces-a-failures-message](CL10-a-passing-codec-error-replaces-a-failures-message.md) | In Go, one passing error of the payload codec replaces a failure's message for good |
| [a-frozen-node-cleared-a-python-call](a-frozen-node-cleared-a-python-call.md) | A node that woke from a freeze could let a Python call begin after a terminate |
| [CL12-a-schedule-without-cron-was-removed](CL12-a-schedule-without-cron-was-removed.md) | Over HTTP and gRPC, a schedule without an expression was removed |
| [CL2-CL4-CL6-changed-or-moved](CL2-CL4-CL6-changed-or-moved.md) | A changed struct passed for a moved one, and a moved one for a removed one |
| [CL3-CL11-lengths-do-not-tell-a-loss](CL3-CL11-lengths-do-not-tell-a-loss.md) | A length did not tell whether a custom encoding had lost a field |
| [CL7-an-untouched-decimal](CL7-an-untouched-decimal.md) | A transaction rounded a long decimal that it never touched |
| [CL8-CR5-a-partition-missed-a-raised-retention](CL8-CR5-a-partition-missed-a-raised-retention.md) | A partition that was down missed a retention that was raised and lowered again |
| [CL9-a-changed-expression-dropped-missed-starts](CL9-a-changed-expression-dropped-missed-starts.md) | Changing a schedule's expression dropped the starts that it had yet to make up |
| [CO3-CO6-pythons-dialing](CO3-CO6-pythons-dialing.md) | Python gave up at another cluster's node, and at a slow lookup |
| [CR1-a-replaced-lone-voter-went-on](CR1-a-replaced-lone-voter-went-on.md) | A replaced process with lone voters acknowledged lost writes |
| [CR2-CR7-which-caller-a-wiped-node-believes](CR2-CR7-which-caller-a-wiped-node-believes.md) | A wiped node refused its own cluster, and still joined another |
| [CR3-one-cut-link-after-a-power-cut](CR3-one-cut-link-after-a-power-cut.md) | One cut link stopped a cluster after a power cut |
| [CR4-one-slow-clock-hid-an-outage](CR4-one-slow-clock-hid-an-outage.md) | One slow clock hid an outage |
| [CR6-a-restart-before-a-vouch](CR6-a-restart-before-a-vouch.md) | A restart made a vouch do nothing |
| [CT1-an-earlier-runs-result](CT1-an-earlier-runs-result.md) | The console showed an earlier run's result for the run that replaced it |
| [CT5-a-discard-was-called-safe-to-repeat](CT5-a-discard-was-called-safe-to-repeat.md) | The console called a repeat of "Discard all" safe |
| [DV1-a-new-limit-fails-runs-that-pop](DV1-a-new-limit-fails-runs-that-pop.md) | Setting a limit on a queue with a backlog fails every run that pops from it in a step |
| [DV2-a-flow-that-nobody-pops](DV2-a-flow-that-nobody-pops.md) | A flow of jobs that nobody popped starved another route |
| [DV3-a-pause-gave-the-room-to-low-priorities](DV3-a-pause-gave-the-room-to-low-priorities.md) | A pause of the consumers gave a limit's room to the lowest priority |
| [DV4-a-long-pop-shut-out-its-client](DV4-a-long-pop-shut-out-its-client.md) | A pop that passed a limited backlog shut out its client's other commands |
| [DV5-a-power-cut-ends-the-members-of-a-large-group](DV5-a-power-cut-ends-the-members-of-a-large-group.md) | After a power cut, most members of a consumer group of over 128 end for good with `too_large` |
| [FW1-FW2-FW3-FW4-FW5-gaps-in-adoption](FW1-FW2-FW3-FW4-FW5-gaps-in-adoption.md) | Gaps in the adoption of forks |
| [FW6-FW8-a-release-hid-new-keys](FW6-FW8-a-release-hid-new-keys.md) | After a release, what a run started was not paused over new keys |
| [GO10-a-run-gets-the-old-path-far-from-where-its-worker-was-lost](GO10-a-run-gets-the-old-path-far-from-where-its-worker-was-lost.md) | After a deploy, `VersionAtLeast` is false at a point that no older worker can have reached |
| [GO11-a-job-and-a-start-with-the-same-text-differ](GO11-a-job-and-a-start-with-the-same-text-differ.md) | A job and a start with the same text as their input count as different if that text is a number |
| [GO12-a-handler-outlives-its-lease-after-a-short-pause](GO12-a-handler-outlives-its-lease-after-a-short-pause.md) | A handler that was paused for less than its lease works on for seconds beside the job's next holder |
| [GO14-an-applied-update-fails-with-no-outcome](GO14-an-applied-update-fails-with-no-outcome.md) | A request that cannot decode what it reads says neither "not applied" nor "outcome unknown", even if it has applied |
| [GO15-a-call-begins-seconds-after-a-terminate](GO15-a-call-begins-seconds-after-a-terminate.md) | A worker that was briefly paused while idle begins a call seconds after a terminate has returned |
| [GO17-a-partition-that-is-down-stops-the-calls-of-all-others](GO17-a-partition-that-is-down-stops-the-calls-of-all-others.md) | One partition that is down takes all of a worker's slots, and so stops the calls of every sound partition |
| [GO18-a-wait-for-busy-keys-fails-a-call](GO18-a-wait-for-busy-keys-fails-a-call.md) | A call's wait for two busy keys counts toward its time-out, and fails its run |
| [GO19-steps-that-read-a-dead-partition-hold-up-all-other-runs](GO19-steps-that-read-a-dead-partition-hold-up-all-other-runs.md) | Steps that read a partition which is down fill the worker, so every other workflow waits up to half a minute |
| [GO20-a-history-fills-before-the-advice-to-continue](GO20-a-history-fills-before-the-advice-to-continue.md) | A loop that pops jobs fills its history and is blocked, before `ShouldContinueAsNew` ever turns true |
| [GO21-replay-passes-code-that-does-not-match](GO21-replay-passes-code-that-does-not-match.md) | `Replay` sometimes passes code that cannot read a branch's last result, and that would block the run |
| [GO22-a-time-out-of-net-http-loses-its-code](GO22-a-time-out-of-net-http-loses-its-code.md) | A time-out of `net/http` is a `context.DeadlineExceeded` inside its step, and is none after it |
| [GO23-a-replay-changes-the-advice-to-continue](GO23-a-replay-changes-the-advice-to-continue.md) | `ShouldContinueAsNew` changes its answer at a replay, so unchanged code blocks its run for good in the middle of a refund |
| [GO26-abandoned-code-killed-without-end](GO26-abandoned-code-killed-without-end.md) | A call that killed its worker after its time-out was never caught |
| [GO28-a-failing-run-goes-forward-after-canceling-its-children](GO28-a-failing-run-goes-forward-after-canceling-its-children.md) | A run that has failed and canceled its children goes forward again under unchanged code, and completes |
| [GO3-a-first-call-is-made-for-a-lost-job](GO3-a-first-call-is-made-for-a-lost-job.md) | A run's first call is made for a popped job that another consumer has already acked |
| [CY2-a-passed-on-field-ended-the-guard](CY2-a-passed-on-field-ended-the-guard.md) | An extra field in a first input let older code erase newer data later |
| [CY6-a-rollback-to-the-last-sdk-dropped-a-field](CY6-a-rollback-to-the-last-sdk-dropped-a-field.md) | After a rollback, the Go SDK of format 9 erased a newer field of a run's input |
| [SY3-a-long-number-stopped-a-python-run](SY3-a-long-number-stopped-a-python-run.md) | A long number in a model's float stopped a Python run |
| [SY4-a-passed-on-field-blocks-an-older-sdk](SY4-a-passed-on-field-blocks-an-older-sdk.md) | A passed-on field blocks a worker with the SDK of format 9 |
| [SY5-a-passed-on-field-hid-its-namesake](SY5-a-passed-on-field-hid-its-namesake.md) | A passed-on field let older code erase a newer field of the same name |
| [SY6-python-drops-the-fields-of-some-inner-objects](SY6-python-drops-the-fields-of-some-inner-objects.md) | Python drops the unknown fields of some inner objects that it has not touched |
| [GO6-older-code-erases-a-field-of-a-first-input](GO6-older-code-erases-a-field-of-a-first-input.md) | After a rollback, older code erases a field of a run's first input when it continues as new |
| [GO7-a-slow-codec-fails-a-call-that-has-succeeded](GO7-a-slow-codec-fails-a-call-that-has-succeeded.md) | A slow payload codec makes a call that has succeeded fail with a time-out |
| [GO8-a-misuse-in-a-branch-or-a-compensation-cannot-be-mended](GO8-a-misuse-in-a-branch-or-a-compensation-cannot-be-mended.md) | A misuse of the SDK fails the run for good in a compensation, and cannot be mended in a `Parallel` |
| [GO9-a-call-that-has-run-fails-as-refused](GO9-a-call-that-has-run-fails-as-refused.md) | A call whose code has run fails with `ErrRefused`, which says that it has not |
| [IF2-large-reads-were-not-confirmed](IF2-large-reads-were-not-confirmed.md) | Reads of over 32 MiB were never confirmed |
| [IF8-abandoned-calls-kept-their-histories](IF8-abandoned-calls-kept-their-histories.md) | Each hung attempt of a Python call kept its history in the node |
| [KN15-a-later-call-is-made-for-a-lost-job](KN15-a-later-call-is-made-for-a-lost-job.md) | A run charges for a job that another consumer has meanwhile popped and acked |
| [KN17-a-change-without-a-version-goes-unnoticed](KN17-a-change-without-a-version-goes-unnoticed.md) | A change without a version can charge twice, or take a failed parent forward, and blocks neither run |
| [KN22-a-key-was-read-after-a-sleep](KN22-a-key-was-read-after-a-sleep.md) | A key was read after its TTL if its leader's machine had slept |
| [KN41-two-copies-of-the-sdk](KN41-two-copies-of-the-sdk.md) | Two copies of the TypeScript SDK did not cover each other's blocks |
| [KN5-older-code-erases-a-zero-field](KN5-older-code-erases-a-zero-field.md) | Older code erased a zero field in a list of a continued input |
| [KN9-a-slow-call-is-made-twice](KN9-a-slow-call-is-made-twice.md) | With default options, a call of over five minutes is begun again beside itself, and its success is dropped |
| [KN91-an-early-await-found-a-later-run](KN91-an-early-await-found-a-later-run.md) | An await that began before any run could give a later run's end |
| [LD10-a-failure-with-many-codes-loses-them-all](LD10-a-failure-with-many-codes-loses-them-all.md) | A run whose branches fail with over 64 different codes ends with none of its codes or messages |
| [LD18-code-that-does-not-match-still-commits](LD18-code-that-does-not-match-still-commits.md) | Code that cannot read one branch's recorded result still commits new steps in another branch |
| [LD3-a-missing-key-gives-go-a-failure-as-ciphertext](LD3-a-missing-key-gives-go-a-failure-as-ciphertext.md) | A client that lacks a codec's key gets a run's failure as ciphertext, and no `ErrCodec` |
| [LD4-a-first-copy-after-its-refused-repeat](LD4-a-first-copy-after-its-refused-repeat.md) | A signal applied after its repeat had been answered "not applied" |
| [OT3-another-node-confirmed-a-revocation](OT3-another-node-confirmed-a-revocation.md) | Another node confirmed a revocation |
| [OT4-old-disks-served-despite-a-later-leader](OT4-old-disks-served-despite-a-later-leader.md) | Old disks served though another partition knew of a later leader |
| [OT6-passing-read-errors-on-two-nodes](OT6-passing-read-errors-on-two-nodes.md) | Passing read errors on two nodes stopped a group for good |
| [OT7-two-copies-claimed-one-incarnation](OT7-two-copies-claimed-one-incarnation.md) | Two copies of a folder voted as one member |
| [OT8-a-woken-process-took-its-successors-seat](OT8-a-woken-process-took-its-successors-seat.md) | A woken process took its successor's seat |
| [PT1-a-lambdas-coroutine-began-late](PT1-a-lambdas-coroutine-began-late.md) | A lambda's coroutine began without a lease |
| [PT10-IF3-a-remote-workers-memory](PT10-IF3-a-remote-workers-memory.md) | A remote worker's memory was miscounted |
| [PT14-RC4-pythons-consumers](PT14-RC4-pythons-consumers.md) | A Python consumer never stopped, and an empty pop failed |
| [PT18-RC5-a-write-was-dated-by-an-old-frame](PT18-RC5-a-write-was-dated-by-an-old-frame.md) | Python dated a new write by an old frame |
| [PT19-CB4-python-repeated-with-other-bytes](PT19-CB4-python-repeated-with-other-bytes.md) | Python's repeat of a write from Go was refused |
| [PT23-patience-doubled-for-good](PT23-patience-doubled-for-good.md) | Each silence doubled Python's patience for good |
| [PT24-PT29-an-outage-cost-a-worker-its-link](PT24-PT29-an-outage-cost-a-worker-its-link.md) | A dead partition cost a Python worker all its leases |
| [PT25-a-backlog-was-handed-back-for-ever](PT25-a-backlog-was-handed-back-for-ever.md) | A Python worker handed its backlog back for ever |
| [PT26-PT27-reads-filled-a-thin-link](PT26-PT27-reads-filled-a-thin-link.md) | Reads took all of a thin link's memory |
| [PT28-PT30-LD17-CB5-CB6-pythons-values](PT28-PT30-LD17-CB5-CB6-pythons-values.md) | Python misread or refused sound values |
| [PT4-PT13-who-blocks-the-loop](PT4-PT13-who-blocks-the-loop.md) | The wrong attempt was charged for a blocked event loop |
| [PT5-computing-calls-starved-the-pings](PT5-computing-calls-starved-the-pings.md) | Calls that computed on many threads cost a Python worker its leases |
| [CN1-CN2-CN3-CN4-CN5-CN7-pythons-part](CN1-CN2-CN3-CN4-CN5-CN7-pythons-part.md) | What the fixes of the Python SDK broke or left out |
| [PT6-a-cut-page-left-quiet-partitions-behind](PT6-a-cut-page-left-quiet-partitions-behind.md) | A busy Python watch failed as truncated |
| [PT9-PT31-CB9-pythons-branches](PT9-PT31-CB9-pythons-branches.md) | A Python worker spun, blocked a canceled run, or kept its tasks |
| [RC1-the-same-text-is-another-input](RC1-the-same-text-is-another-input.md) | The repeat of a start is refused as "another input" if that input is a text such as "10045" |
| [RC3-a-paused-node-used-up-a-time-out](RC3-a-paused-node-used-up-a-time-out.md) | A paused node used up a Python step's time-out |
| [SK1-SK5-two-python-guards-refused-sound-code](SK1-SK5-two-python-guards-refused-sound-code.md) | Two new guards in Python refused sound code |
| [SK2-SK3-SK4-SK6-SK7-SK8-what-the-workers-fixes-broke](SK2-SK3-SK4-SK6-SK7-SK8-what-the-workers-fixes-broke.md) | What the fixes of the Go worker broke or left out |
| [ST1-a-go-worker-never-gets-through-a-backlog-of-computing-calls](ST1-a-go-worker-never-gets-through-a-backlog-of-computing-calls.md) | A Go worker with a backlog of calls that compute loses its leases again and again, and records none of their results |
| [TS1-dropped-compensation-error](TS1-dropped-compensation-error.md) | A failed refund in a race within a race was dropped |
| [TS11-code-at-the-end-of-a-lease](TS11-code-at-the-end-of-a-lease.md) | A short block lost a lease that was nearly over |
| [TS2-TS3-an-attempts-time](TS2-TS3-an-attempts-time.md) | TypeScript charged blocks of the event loop to the wrong party |
| [TS5-member-never-reconnects](TS5-member-never-reconnects.md) | A member whose handler blocked never reconnected |
| [TS7-swap-of-another-spelling](TS7-swap-of-another-spelling.md) | A swap of the value that a read had given conflicted for ever |
| [TS8-finally-after-a-bug](TS8-finally-after-a-bug.md) | A step in `finally` applies after a typo (still open) |
| [TS9-old-word-from-home](TS9-old-word-from-home.md) | A TypeScript worker began a call long after a terminate |
| [TY2-private-members-without-data](TY2-private-members-without-data.md) | TypeScript refused objects whose data was all public |
| [US3-US4-pythons-twins](US3-US4-pythons-twins.md) | Python acked jobs that had not run, and ignored an empty condition |
| [US5-ids-of-jobs-meet](US5-ids-of-jobs-meet.md) | Jobs of different namespaces had the same ids, and payments were dropped |
| [US7-goexit-in-a-handler-stalls-its-consumer](US7-goexit-in-a-handler-stalls-its-consumer.md) | A Go handler that ends its goroutine takes a place from its consumer for good, and 16 of them stall it silently |
| [US8-a-nil-pointer-as-a-handlers-error-kills-the-consumer](US8-a-nil-pointer-as-a-handlers-error-kills-the-consumer.md) | A Go handler that returns a nil pointer as its error kills the consumer's process, and makes sound jobs dead letters |
| [US9-US10-python-lost-what-a-message-was-for](US9-US10-python-lost-what-a-message-was-for.md) | Python lost what a message was for |
| [WF16-failed-steps-use-up-the-reserve](WF16-failed-steps-use-up-the-reserve.md) | Steps that fail use up a full history's reserve, so a cancel can never compensate the run |
| [leads-of-forks-and-put-off-steps](leads-of-forks-and-put-off-steps.md) | A fork took a copied signal again, and a step kept the reason for which it was put off |
| [twins-in-typescript](twins-in-typescript.md) | TypeScript's twins of GO9, GO19, LD3, LD10 and CB2 |
| [ND1-a-note-among-the-backups](ND1-a-note-among-the-backups.md) | A stray file made the backup unit delete each new backup |
| [TY1-races-in-a-loop-read-old-signals](TY1-races-in-a-loop-read-old-signals.md) | Races in a loop read the same signals in every round |
| [TY8-a-swap-over-a-finer-decimal](TY8-a-swap-over-a-finer-decimal.md) | A TypeScript swap succeeded over a change beyond the 17th digit |
| [TY6-a-put-of-a-large-map-took-quadratic-time](TY6-a-put-of-a-large-map-took-quadratic-time.md) | A put of a large map with unknown fields took quadratic time |
| [TY7-go-refused-edits-that-lose-nothing](TY7-go-refused-edits-that-lose-nothing.md) | Go refused edits that lose nothing |
| [PT22-a-wait-held-a-workers-room](PT22-a-wait-held-a-workers-room.md) | Runs with nested branches hang in a healthy Python worker, show no failure, and cannot be canceled |
| [ND2-a-seed-under-another-name](ND2-a-seed-under-another-name.md) | A wiped node never returned if --join had a removed node under a name |
| [TY9-a-repeat-with-reordered-fields-was-refused](TY9-a-repeat-with-reordered-fields-was-refused.md) | A signal's repeat was refused for the order of its fields |
| [a-salt-that-no-seed-chose](a-salt-that-no-seed-chose.md) | One seed of the simulator gave two different runs |
| [CB2-a-pop-without-the-key-cost-an-attempt](CB2-a-pop-without-the-key-cost-an-attempt.md) | In Go, a pop without the codec's key cost the job an attempt |
| [CB3-a-repeat-after-a-codec-was-turned-on](CB3-a-repeat-after-a-codec-was-turned-on.md) | After a codec was turned on, a true repeat was refused |
| [CN1-typescript-lost-a-message-to-a-codec-error](CN1-typescript-lost-a-message-to-a-codec-error.md) | In TypeScript, a passing error of the codec replaced a failure's message |
| [CN2-go-dials-only-the-first-node-of-a-name](CN2-go-dials-only-the-first-node-of-a-name.md) | No Go client connected while the first node of a name was paused |
| [CN6-CN8-typescript-called-for-lost-jobs](CN6-CN8-typescript-called-for-lost-jobs.md) | TypeScript made calls for jobs that another consumer had |
| [CN9-typescript-dropped-empty-guards](CN9-typescript-dropped-empty-guards.md) | TypeScript dropped `uid: ""` and `createdBefore: 0` |
| [DK1-DK5-a-short-pause-stopped-lone-voters-for-good](DK1-DK5-a-short-pause-stopped-lone-voters-for-good.md) | A short pause stopped lone voters for good |
| [DK6-a-reinstated-token-was-refused](DK6-a-reinstated-token-was-refused.md) | A reinstated token was refused for good |
| [FW7-a-refund-overtook-a-detached-childs-outbox](FW7-a-refund-overtook-a-detached-childs-outbox.md) | A refund overtook the outbox of a detached child that its parent had waited for |
| [GB1-GB2-GB3-the-predictions-are-needed](GB1-GB2-GB3-the-predictions-are-needed.md) | Without the predictions of rivals, three families deadlocked |
| [GB9-the-raise-forgot-a-used-signals-key](GB9-the-raise-forgot-a-used-signals-key.md) | A race that spanned the raise listed a used signal as unread |
| [KN1-TY4-signals-that-nobody-acted-on](KN1-TY4-signals-that-nobody-acted-on.md) | Signals that were read and not acted on were neither given back nor listed |
| [KN13-older-children-and-late-forks](KN13-older-children-and-late-forks.md) | A child from before format 9 paid after its parent had refunded |
| [an-older-child-missed-its-parents-fork](an-older-child-missed-its-parents-fork.md) | The raise missed an older child whose parent had been forked |
| [KN14-continue-as-new-dropped-compensations](KN14-continue-as-new-dropped-compensations.md) | Continue-as-new dropped compensations in silence |
| [KN16-a-misspelled-field-reads-as-zero](KN16-a-misspelled-field-reads-as-zero.md) | In Go, a misspelled field read as zero |
| [KN18-a-refused-step-came-back-by-itself](KN18-a-refused-step-came-back-by-itself.md) | A refused step applied later, once most of its site's disks were old |
| [KN19-a-ttl-of-zero-meant-for-ever](KN19-a-ttl-of-zero-meant-for-ever.md) | In Go, a TTL that came to 0 made its key permanent |
| [KN23-a-deposed-leaders-numbers-could-meet-its-successors](KN23-a-deposed-leaders-numbers-could-meet-its-successors.md) | A deposed leader's numbers could meet its successor's after a recovery |
| [KN27-two-quick-kills-quarantined-a-sound-replica](KN27-two-quick-kills-quarantined-a-sound-replica.md) | Two quick kills quarantined a sound replica |
| [KN28-a-fan-out-depended-on-its-order](KN28-a-fan-out-depended-on-its-order.md) | A fan-out with large results blocked, depending on the order of its branches |
| [KN29-a-slow-transaction-never-commits](KN29-a-slow-transaction-never-commits.md) | A slow transaction on a busy key never committed |
| [KN32-KN42-memory-for-each-partition](KN32-KN42-memory-for-each-partition.md) | Large puts over many partitions took memory that nothing counted |
| [KN40-an-offer-too-long-for-a-message](KN40-an-offer-too-long-for-a-message.md) | A very large partition could not be rebuilt |
| [KN44-a-revoked-token-worked-again](KN44-a-revoked-token-worked-again.md) | A revoked token worked again |
| [KN50-a-limit-forgot-its-work-after-a-recovery](KN50-a-limit-forgot-its-work-after-a-recovery.md) | After a recovery, a limit forgot all work that was under way |
| [KN7-an-unseen-job-died-during-a-fault](KN7-an-unseen-job-died-during-a-fault.md) | A job that nobody had seen became a dead letter during a fault |
| [LG3-OP7-KN31-full-disks](LG3-OP7-KN31-full-disks.md) | Plain appends filled the disks, and then not even a drain worked |
| [LG4-a-start-holds-whole-segments](LG4-a-start-holds-whole-segments.md) | A node took twice its memory at every start |
| [ND3-a-replaced-process-served-while-its-successor-was-down](ND3-a-replaced-process-served-while-its-successor-was-down.md) | A replaced process with lone voters served while its successor was down |
| [OP3-status-and-vouch-failed-with-many-partitions](OP3-status-and-vouch-failed-with-many-partitions.md) | With hundreds of partitions, the status and a vouch failed after a power cut |
| [OP8-a-leader-that-could-not-dial-kept-its-lead](OP8-a-leader-that-could-not-dial-kept-its-lead.md) | A leader that could open no connection kept its lead |
| [PR1-PR2-a-given-back-signal-lost-its-turn-and-its-start](PR1-PR2-a-given-back-signal-lost-its-turn-and-its-start.md) | A signal that was given back lost its turn and its start |
| [PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md) | A child handed its room back too seldom, and too often |
| [PR5-a-held-join-panicked-in-typescript](PR5-a-held-join-panicked-in-typescript.md) | A TypeScript race that waited for its loser's child blocked its run |
| [PR6-GB7-a-given-back-signal-was-used-twice](PR6-GB7-a-given-back-signal-was-used-twice.md) | A signal that a loser had used was given back |
| [PR8-a-slow-sender-was-refused](PR8-a-slow-sender-was-refused.md) | A live run refused a signal from a sender with a slow clock |
| [PR9-a-fork-after-a-refund-by-commit](PR9-a-fork-after-a-refund-by-commit.md) | A child's fork was not paused after its parent had refunded by a commit |
| [QO1-an-unseen-job-came-back-out-of-order](QO1-an-unseen-job-came-back-out-of-order.md) | An unseen job came back behind later jobs of its order key |
| [ST2-waits-keep-out-a-large-answer](ST2-waits-keep-out-a-large-answer.md) | Other clients' waits kept a large run from its worker |
| [TY5-a-handled-failure-was-listed](TY5-a-handled-failure-was-listed.md) | A compensation that succeeded through a fallback was listed as failed |
| [UP1-the-old-build-refused-a-backup-after-a-removal](UP1-the-old-build-refused-a-backup-after-a-removal.md) | After a node's removal, the old build refused a backup from before the raise |
| [UP2-a-late-fork-was-not-paused](UP2-a-late-fork-was-not-paused.md) | A canceled child's fork charged after the refund, if its parent had moved on |
| [UP4-UP5-UP6-gaps-in-the-pause-over-new-keys](UP4-UP5-UP6-gaps-in-the-pause-over-new-keys.md) | Gaps in the pause over keys that may be new |
| [a-fork-dropped-its-jobs-room](a-fork-dropped-its-jobs-room.md) | A fork dropped its job's room under a queue's limit |
| [a-rivals-folder-was-deleted-by-a-move](a-rivals-folder-was-deleted-by-a-move.md) | A move deleted the folder of a rival history of the same era |
| [a second damaged log](a-second-damaged-log-deleted-the-first.md) | A second damage to a node's log lost what a closed replica needed of the first. |
| [KN25-a-long-compaction-stalled-a-leader](KN25-a-long-compaction-stalled-a-leader.md) | Under overload, a long compaction cost a leader its lead and workers their leases |
| [abandoned-waits-stayed-parked](abandoned-waits-stayed-parked.md) | Waits that a Go client's callers had given up stayed parked for 30 s |
| [EV2-refused-writes-kept-out-reads](EV2-refused-writes-kept-out-reads.md) | On nearly full disks, refused puts kept out the reads and deletes of their node's other callers |
| [DK3-a-full-disk-never-followed-the-deletions](DK3-a-full-disk-never-followed-the-deletions.md) | One full disk of three stayed full after all data was deleted |
| [EV1-OX3-full-disks-refused-what-makes-room](EV1-OX3-full-disks-refused-what-makes-room.md) | Nearly full disks refused a limit's permits, so the backlog that filled them could never be worked off |
| [SE5-actions-by-uid-filled-a-nearly-full-disk](SE5-actions-by-uid-filled-a-nearly-full-disk.md) | Terminating many runs from the console filled a nearly full disk |
| [SE7-a-bulk-signal-went-on-until-the-disk-was-full](SE7-a-bulk-signal-went-on-until-the-disk-was-full.md) | A bulk signal went on until every disk was full |
| [SE8-new-groups-filled-a-nearly-full-disk](SE8-new-groups-filled-a-nearly-full-disk.md) | New consumer groups filled a nearly full disk |
| [SH3-a-split-filled-a-nearly-full-disk](SH3-a-split-filled-a-nearly-full-disk.md) | A split filled nearly full disks for good |
| [TH1-a-queue-could-not-be-worked-off](TH1-a-queue-could-not-be-worked-off.md) | A queue that had filled the disk could never be worked off |
| [TH2-held-timers-filled-the-disk](TH2-held-timers-filled-the-disk.md) | Timers that were held back filled the disk of an idle node |
| [TH3-keyed-deletes-were-refused](TH3-keyed-deletes-were-refused.md) | Nearly full disks refused deletions by uid, and keyed deletes and acks |
| [failed-cuts-used-up-the-copies](failed-cuts-used-up-the-copies.md) | After 16 failed cuts within 30 s, a good cut left no copy, and its backup failed |
| [a-restore-applied-the-retention-at-once](a-restore-applied-the-retention-at-once.md) | A restore deleted an old backup's ended runs and records before anybody could raise the retention |
| [a-vouch-and-a-recovery-broke-off-at-a-cut-link](a-vouch-and-a-recovery-broke-off-at-a-cut-link.md) | A vouch for all and a recovery broke off at a cut link |
| [lead-a-carried-field-failed-a-swap-by-value](lead-a-carried-field-failed-a-swap-by-value.md) | A field that older Go code had carried failed every swap by value |
| [refuse-blamed-the-directory](refuse-blamed-the-directory.md) | `cluster refuse` blamed a directory that was well |
| [typescript-after-a-long-outage-and-typos-in-groups](typescript-after-a-long-outage-and-typos-in-groups.md) | A long outage ended a TypeScript consumer, and a typo under `Promise.any` ended a run |
| [CT3-the-console-counted-lone-copies-as-whole](CT3-the-console-counted-lone-copies-as-whole.md) | After a recovery, the console said that partitions with one copy had every replica |
| [a-typescript-swap-stored-a-later-value](a-typescript-swap-stored-a-later-value.md) | A TypeScript swap stored a change that was made to its value after the call |
| [verdicts](verdicts.md) | A verdict on each known item, lead and caveat of format 9 |
| [SD2-an-exit-that-fails-through-a-helper](SD2-an-exit-that-fails-through-a-helper.md) | Python blocked an exit that fails through a helper |
| [LF1-LF2-LF5-LF6-regressions-in-late-successes-and-jobs](LF1-LF2-LF5-LF6-regressions-in-late-successes-and-jobs.md) | Regressions from the fixes of late successes and of popped jobs |
| [UP3-a-blip-of-a-zone-during-a-drain](UP3-a-blip-of-a-zone-during-a-drain.md) | A short absence of a drained node's zone put two replicas into another |
| [a-stall-failed-a-restore](a-stall-failed-a-restore.md) | A stall of a second failed a restore |
| [CT2-the-console-showed-what-was-lost](CT2-the-console-showed-what-was-lost.md) | After a restore, open pages of the console showed lost steps and records |
| [KN4-consume-into-a-socket](KN4-consume-into-a-socket.md) | `stream consume` skipped records when its output was a socket |
| [KN55-no-alert-for-a-node-without-a-target](KN55-no-alert-for-a-node-without-a-target.md) | No alert fired for a node without a target |
| [a-session-outgrew-its-header](a-session-outgrew-its-header.md) | A session over many partitions outgrew its header |
| [a-transfer-to-a-full-account](a-transfer-to-a-full-account.md) | The transfer example accepted a payee whose balance no deposit fits |
| [LF3-a-keyed-delete-after-a-codec](LF3-a-keyed-delete-after-a-codec.md) | After a codec was turned on, the repeat of a keyed delete was refused |
| [KN2-a-fork-dropped-another-payload](KN2-a-fork-dropped-another-payload.md) | KN2 in a fork: a signal with a copied key and another payload was dropped as a duplicate |
| [LF4-a-respelled-update-was-refused](LF4-a-respelled-update-was-refused.md) | The repeat of an update was refused if its fields had another order |
| [LF6-LF8-CX1-jobs-after-a-join](LF6-LF8-CX1-jobs-after-a-join.md) | A join kept too many popped jobs, and checked too few |
| [LF7-EV3-more-signals-that-were-lost-unlisted](LF7-EV3-more-signals-that-were-lost-unlisted.md) | A second loser, an earlier round or a cancel, hid a signal that nobody had acted on |
| [PR3-GB10-a-parent-could-not-stop-its-child](PR3-GB10-a-parent-could-not-stop-its-child.md) | Under a full limit, a parent could not stop the child that had its room |
| [an-idle-partition-deleted-slowly](an-idle-partition-deleted-slowly.md) | An idle partition took hours to delete what a retention had dropped |
| [leads-in-workflows](leads-in-workflows.md) | Four leads in workflows that turned out to be bugs |
| [KN37-a-second-consume-hung](KN37-a-second-consume-hung.md) | A second `stream consume --limit` could hang for an hour |
| [OX4-a-restore-onto-old-nodes-promised-too-much](OX4-a-restore-onto-old-nodes-promised-too-much.md) | A restore onto nodes of format 9 said that tokens were refused |
| [KN64-a-client-left-a-sound-link](KN64-a-client-left-a-sound-link.md) | About one Go client in sixty left a sound link |
| [OX1-a-drained-node-returned-before-its-zone](OX1-a-drained-node-returned-before-its-zone.md) | A drain doubled a zone if the drained node returned before its neighbour |
| [OX2-a-paused-lone-voter-looked-well](OX2-a-paused-lone-voter-looked-well.md) | A paused lone voter looked well in the metrics |
| [UP7-a-restore-forgot-a-removed-seed](UP7-a-restore-forgot-a-removed-seed.md) | After a restore, a wiped node whose --join named a removed node never returned |
| [CX7-the-console-mislabeled-tags-and-releases](CX7-the-console-mislabeled-tags-and-releases.md) | The console showed a tag as a job, and a release as a lapsed lease |
| [KN34-a-cut-counted-as-a-crash](KN34-a-cut-counted-as-a-crash.md) | A sound run was paused because its workers were cut off |
| [GO26-KN9-in-typescript](GO26-KN9-in-typescript.md) | GO26 and KN9 in TypeScript |
| [CX6-no-payload-had-two-spellings](CX6-no-payload-had-two-spellings.md) | The repeat of Go's keyed request without a payload was refused from Python or TypeScript |
| [KN70-two-typescript-tests-excused-any-lost-lease](KN70-two-typescript-tests-excused-any-lost-lease.md) | Two TypeScript tests excused any lost lease |
| [KN36-a-leader-with-lossy-links-kept-the-lead](KN36-a-leader-with-lossy-links-kept-the-lead.md) | A leader with lossy links kept the lead |
| [KN39-KN73-a-sound-group-waits-for-its-steps-home](KN39-KN73-a-sound-group-waits-for-its-steps-home.md) | After a power cut, a sound group waits for the home of a step |
| [KN55-a-founding-did-not-wait-for-its-nodes](KN55-a-founding-did-not-wait-for-its-nodes.md) | `cluster init` failed while its nodes were starting |
| [a-trial-took-a-revived-job-for-a-lost-one](a-trial-took-a-revived-job-for-a-lost-one.md) | A trial reported that a job had vanished |
| [small-faults-around-cut-links-and-removals](small-faults-around-cut-links-and-removals.md) | Four small faults around cut links and removals |
| [NX2-drained-nodes-stopped-the-last-one](NX2-drained-nodes-stopped-the-last-one.md) | Switching off two drained machines stopped the node with all data |
| [NX5-a-full-disk-made-a-drain-double-a-zone](NX5-a-full-disk-made-a-drain-double-a-zone.md) | A nearly full disk made a drain put two replicas into one zone |
| [WX1-WX2-WX5-WX6-regressions-of-limits-crashes-and-jobs](WX1-WX2-WX5-WX6-regressions-of-limits-crashes-and-jobs.md) | Faults in the fixes of PR3, KN34 and LF8 |
| [EV4-respelling-stalled-a-partition](EV4-respelling-stalled-a-partition.md) | Comparing JSON stalled a partition for seconds |
| [ZX1-a-left-job-hid-anothers-loss](ZX1-a-left-job-hid-anothers-loss.md) | In Go, a job that one branch had left hid the loss of another's |
| [ZX3-quick-code-waited-behind-long-calls](ZX3-quick-code-waited-behind-long-calls.md) | Beside computing calls, a Go worker all but stopped runs that only wait |
| [ZX4-a-dead-nodes-removal-waited-for-room](ZX4-a-dead-nodes-removal-waited-for-room.md) | The removal of a dead node waited for room in its zone |
| [OY1-a-drain-let-a-cut-off-lone-voter-go-on](OY1-a-drain-let-a-cut-off-lone-voter-go-on.md) | With one of three nodes drained, a cut-off lone voter went on |
| [NY1-a-cut-off-lone-voter-goes-on-for-14-seconds](NY1-a-cut-off-lone-voter-goes-on-for-14-seconds.md) | A cut-off lone voter goes on for about 14 seconds |
| [PM1-a-burst-of-connections-took-all-open-files](PM1-a-burst-of-connections-took-all-open-files.md) | A burst of connections took all of a node's open files |
| [WY1-hanging-branches-kept-the-room-from-a-child](WY1-hanging-branches-kept-the-room-from-a-child.md) | Hanging branches kept a limit's room from a child |
| [KN55-a-source-that-freezes](KN55-a-source-that-freezes.md) | A node that froze in a transfer held up a backup for 30 s |
| [an-arriving-replica-counted-twice](an-arriving-replica-counted-twice.md) | A drain took a full disk though another had room |
| [python-confused-type-variables](python-confused-type-variables.md) | Python read a field of a generic class as another type |
| [OY2-a-compaction-filled-the-disk-for-good](OY2-a-compaction-filled-the-disk-for-good.md) | A compaction filled every disk for good |
| [OY3-deleted-large-values-keep-their-room](OY3-deleted-large-values-keep-their-room.md) | Deleted large values keep their room |
| [CY3-a-getter-over-a-private-method](CY3-a-getter-over-a-private-method.md) | TypeScript refused an object whose getter reached a private method through another |
| [CY4-a-late-python-call-could-not-write](CY4-a-late-python-call-could-not-write.md) | A Python call on a thread that was a little late could no longer write |
| [ZX2-an-edit-was-taken-for-a-harmful-copy](ZX2-an-edit-was-taken-for-a-harmful-copy.md) | Older Go code was refused an edit that made a struct equal to another |
| [CY1-a-removed-field-blocked-newer-go-code](CY1-a-removed-field-blocked-newer-go-code.md) | Go code that had removed a field of its input was blocked for good |
| [CY5-a-keyed-push-of-a-text-across-releases](CY5-a-keyed-push-of-a-text-across-releases.md) | Before the raise, two releases of the Go SDK refused each other's keyed push of a text |
| [SY1-SY2-regressions-of-getters-and-inputs](SY1-SY2-regressions-of-getters-and-inputs.md) | Faults in the fixes of CY3 and GO6 |
| [PB1-PB2-a-node-depended-on-its-logs-reader](PB1-PB2-a-node-depended-on-its-logs-reader.md) | PB1, PB2: a node depended on its log's reader |
| [PB3-settings-that-operators-meet](PB3-settings-that-operators-meet.md) | PB3, and three defaults that operators would meet |
| [PB4-PB5-PB7-files-as-they-were-issued-and-saved](PB4-PB5-PB7-files-as-they-were-issued-and-saved.md) | PB4, PB5, PB7: some clients refused a CA, or JSON, that others took |
| [PR4-a-borrower-keeps-the-room](PR4-a-borrower-keeps-the-room.md) | PR4: a busy parent worked in the middle of its child, under a limit of one |
| [RD1-RD3-each-ending-had-its-own-idea-of-a-stray-call](RD1-RD3-each-ending-had-its-own-idea-of-a-stray-call.md) | RD1, RD3: a refund overtook a charge after a terminate or a fork |
| [RD2-a-call-that-waited-for-room](RD2-a-call-that-waited-for-room.md) | RD2: a call that had waited for room was made for a job that another consumer had acked |
| [RD4-a-deploy-blocked-a-failed-parent](RD4-a-deploy-blocked-a-failed-parent.md) | RD4: a deploy behind a version blocked a failed parent for good |
| [a-terminate-erased-a-refund](a-terminate-erased-a-refund.md) | A terminate erased a refund that was owed, and a failed refund read as a clean cancel |
| [the-console-took-more-than-it-showed](the-console-took-more-than-it-showed.md) | The console's actions took more than it had shown, and hid their outcomes |
| [a-child-that-replaced-its-parent-waited-for-itself](a-child-that-replaced-its-parent-waited-for-itself.md) | A child that had replaced its parent waited for itself |
| [a-compensation-that-was-let-go-needed-no-room](a-compensation-that-was-let-go-needed-no-room.md) | A compensation that the barrier let go was made without room |
| [a-stand-in-lost-its-own-signal](a-stand-in-lost-its-own-signal.md) | A stand-in that had continued as new lost its own signal |
| [barrier-in-format-13](barrier-in-format-13.md) | BA2, BA3: a run that took another's place waited for only one of its calls |
| [branches-in-format-13](branches-in-format-13.md) | Signals in races, popped jobs and slow calls in format 13 |
| [keys-in-format-13](keys-in-format-13.md) | Keys, consumers and bounds in format 13 |
| [nodes-in-format-13](nodes-in-format-13.md) | What an independent test of nodes found in format 13 |
| [values-in-format-13](values-in-format-13.md) | Values that are read in part, in format 13 |
| [fixes-of-values-in-format-13](fixes-of-values-in-format-13.md) | The fixes of values and keys, in format 13 |
| [converted-values](converted-values.md) | Values that a type converts |
| [refunds-in-format-13](refunds-in-format-13.md) | Owed refunds in format 13: three wrong answers |
| [fixes-of-runs-in-format-13](fixes-of-runs-in-format-13.md) | Holes in the fixes of the barrier, of popped jobs and of owed refunds |
| [AR8](AR8-lists-that-lack-objects.md) | Commands believed what a list lacked. |
| [AR1](AR1-a-store-went-to-another-cluster.md) | A store took another cluster for its own. |
| [TF3](TF3-a-shipper-that-shipped-nothing-kept-its-spare-out.md) | A shipper that shipped nothing kept its spare out. |
| [TF5](TF5-a-full-store-without-a-head-was-never-pruned.md) | A full store without a head was never pruned. |
| [TF6](TF6-a-replaced-clusters-shipper-became-the-spare.md) | The shipper of a replaced cluster became the spare. |
| [TF10](TF10-a-restarted-node-dropped-unshipped-log.md) | A restarted node dropped unshipped log. |
| [A renewed CA](a-renewed-ca-needed-a-restart-of-the-shipper.md) | It needed a restart of the shipper. |
| [PB12](PB12-beneath-a-mount.md) | The shipper wrote beneath a mount that had gone. |
| [AR6](AR6-fresh-but-not-restorable.md) | An archive looked fresh and could not be restored. |
| [PB11](PB11-a-restore-went-back-silently.md) | A restore went back further than it said. |
| [TF1, TF2, TF4](TF1-TF2-TF4-absences-of-a-stopping-server.md) | Commands believed a stopping server's absences. |
| [TF7](TF7-a-drills-backup-outranked-newer-marks.md) | A drill's backup outranked newer marks. |
| [TF8](TF8-a-rotten-base-was-listed.md) | The status listed a base that was found rotten. |
| [TF9](TF9-an-instant-early-in-a-gap.md) | An instant early in a gap needed no `--accept-loss`. |
| [TM1](TM1-a-spare-outlived-its-witness.md) | A spare beside a shipper of format 13 never took over. |
| [TM2](TM2-a-shipper-began-again-at-mark-1.md) | A shipper that started before its volume began again at mark 1. |
| [TM3](TM3-rot-in-a-first-head-undid-an-adoption.md) | Rot in a first head undid an adoption. |
| [OP15](OP15-a-spare-deposed-the-shipper.md) | Shippers deposed each other, or waited in silence. |
| [AR4](AR4-a-rewrite-kept-erased-data.md) | A rewritten backup kept erased records and deleted names. |
| [PB14](PB14-settings-for-buckets.md) | AWS's settings were not read as people have them. |
| [KO31](KO31-a-short-outage-left-a-gap.md) | A store that was out for a minute left a gap. |
| [buckets-in-format-13](buckets-in-format-13.md) | Backups in a bucket: what an independent test found |
| [instruments-in-format-13](instruments-in-format-13.md) | Ways in which the instruments for cold state misled |
| [lost-turns](lost-turns.md) | Four ways in which a turn on a key was never ended |
| [converted-values-in-typescript](converted-values-in-typescript.md) | What a TypeScript schema converts, or moves within a list |
| [backlog-under-test](backlog-under-test.md) | Lone signals and reading ahead, tried on real processes |
| [overload-under-test](overload-under-test.md) | Overload and silent leaders: a window that slowed an idle leader, and where a gap goes |
| [bursts-under-test](bursts-under-test.md) | A worker that stayed behind and took no run, and what held in a cluster that is behind |
| [SD11-a-moved-record](SD11-a-moved-record.md) | A record that was moved lost its stored enum, or got another's |
| [SD12-numbers-and-texts](SD12-numbers-and-texts.md) | Python turned numbers and texts into each other |
| [SD13-a-deep-copy](SD13-a-deep-copy.md) | A deep copy in Python cut nanoseconds |
| [SD15-a-false-conflict](SD15-a-false-conflict.md) | A swap by value over a new field was a conflict |
| [SD16-an-exponent](SD16-an-exponent.md) | TypeScript wrote 10^21 back as `1e+21` |
| [SD19-keys-in-python](SD19-keys-in-python.md) | Python changed the keys of a map |
| [WU4-keys-in-go](WU4-keys-in-go.md) | Go respelled the keys of a map |
| [WU5-second-forms](WU5-second-forms.md) | Go turned a text into a number, and a list into a text |
| [US21-unreadable-values](US21-unreadable-values.md) | A swap erased what its type could not read |
| [US22-a-rest-in-own-json](US22-a-rest-in-own-json.md) | A `Rest` within a type's own JSON stored its fields under "Rest" |
| [US23-keys-in-an-edited-item](US23-keys-in-an-edited-item.md) | Go wrote a fallback over a map's key in an edited item |
| [US24-a-callers-input](US24-a-callers-input.md) | A raised version converted what a caller had given |
| [US27-a-missing-struct](US27-a-missing-struct.md) | A required field was zero if its struct was missing too |
| [US29-omitempty](US29-omitempty.md) | `omitempty` erased a stored zero |
| [KO1-other-encodings](KO1-other-encodings.md) | An encoding that is not JSON erased what it skipped |
| [KO2-a-put-that-stored-nothing](KO2-a-put-that-stored-nothing.md) | A put stored nothing in a field that was set to its fallback |
| [checkpoints-under-test](checkpoints-under-test.md) | What an independent test of checkpoints and converted values found |
| [filters-under-test](filters-under-test.md) | Budgets of memory that did not add up, and a saved filter that was read whole |
| [shelf-under-test](shelf-under-test.md) | Sleeping runs on real processes, and a backlog whose fetched rows pushed each other out |
| [rows-under-test](rows-under-test.md) | Followers' rows: a copy that outvoted the sound replica, and a link that they fill |
| [splits-under-test](splits-under-test.md) | Warm splits, elections and quarantines on real processes, and copies outside the budget of open files |
| [descriptors-under-test](descriptors-under-test.md) | Low limits on open files and full disks on real processes, and an eighth that is too small for many replicas |
| [last-without-a-test](last-without-a-test.md) | Why the last open bugs to get a test were not mended |
| [archive-under-test](archive-under-test.md) | A stranger's prune, a lost pin, and two histories with one term |
| [a-wait-that-passed-down-a-busy-id](a-wait-that-passed-down-a-busy-id.md) | One terminated call delayed all later refunds under its id |
| [deleting-under-test](deleting-under-test.md) | A run that a deletion missed, a cost that went by other runs, and how to remove the bytes |
| [nulls-under-test](nulls-under-test.md) | Nulls and long numbers in all SDKs: two refusals that gained nothing |
| [wake-ups-under-test](wake-ups-under-test.md) | Consumers, watches, crowds and staying parents on real processes, and listings that were in no budget |
| [zones-under-test](zones-under-test.md) | Time zones that were a year old, and two options that took bad values |
| [a-bad-read-after-a-reboot](a-bad-read-after-a-reboot.md) | A damaged inbox ended its whole node when peers asked about it |
| [a-power-cut-waits-for-the-slowest-follower](a-power-cut-waits-for-the-slowest-follower.md) | After a power cut of all nodes, a sound majority waited until a slow follower had applied its log. Open after a split or a move |
| [a-stalled-nodes-leads-pile-up](a-stalled-nodes-leads-pile-up.md) | A stall or a power cut left one node with all leads |
| [full-cores-pass-for-slow-links](full-cores-pass-for-slow-links.md) | Leaders on full cores blamed their links, and handed over |
| [recomputing-panics-at-a-missing-blob-file](recomputing-panics-at-a-missing-blob-file.md) | A replica that lacked a blob file could panic as it opened |
| [window-under-test](window-under-test.md) | A backlog of large sleepers deposed its leaders, and what the wider window costs a hog's neighbours |
| [readers-keep-large-values](readers-keep-large-values.md) | Open: reads of large values on many partitions take a node far past its memory |
| [reused-memory-under-test](reused-memory-under-test.md) | Reused buffers, the collector and the free list under faults, floods and the race detector |
| [a-late-heartbeat-and-a-left-behind-folder](a-late-heartbeat-and-a-left-behind-folder.md) | Open: a heartbeat from before a move lets an old folder answer stale reads |
| [FE1](FE1-a-losers-refund-overtook-a-replaced-runs-charge.md) | A loser's refund overtook the charge of a replaced run. |
| [FE2](FE2-a-child-that-read-its-parents-result.md) | A child that read its ended parent's result held up a refund for good. |
| [FE3](FE3-a-deleted-forks-signal-was-called-unread.md) | A signal that a deleted fork had read was called unread. |
| [FE4](FE4-a-signal-with-a-start-missed-a-fork.md) | A signal with a start missed the fork of a child, and began its work again. |
| [FE5](FE5-a-refund-waited-for-a-fork-that-nothing-canceled.md) | A refund waited for a fork that nothing canceled. |
| [FE6](FE6-a-circle-through-a-compensation.md) | A circle through a compensation was not found. |
| [KN11](KN11-a-start-that-was-sent-again-charged-twice.md) | A start that was sent again after a restore charged twice. |
| [KO10](KO10-a-refund-that-may-be-paid-was-failed.md) | A refund that may have been paid was marked as failed. |
| [SD21](SD21-a-deletion-read-its-filter-twice.md) | A TypeScript deletion read its filter twice, and deleted runs that it never named. |
| [SD14](SD14-a-thread-heard-nothing-while-the-loop-was-blocked.md) | A Python call on a thread was not told to stop while the event loop was blocked. |
| [SD18](SD18-a-call-in-pieces-never-heard-of-a-cancel.md) | A TypeScript call that computed in long pieces never heard of a cancel or a terminate. |
| [SD20](SD20-a-copy-of-a-context-lost-its-signal.md) | A copy of a TypeScript call's context lost its signal. |
| [SD17](SD17-an-old-sdk-cannot-list-a-deletion.md) | The TypeScript SDK of format 12 cannot list bulk actions after a deletion (open). |
| [WU3](WU3-a-follower-got-erased-records.md) | A follower that began after an erasure got the erased records. |
| [SE4](SE4-a-bulk-action-was-called-not-applied.md) | A bulk action that had run was called not applied. |
| [RE6](RE6-a-denied-write-was-called-unknown.md) | A denied write was said to have an unknown outcome. |
| [US25](US25-a-recorded-error-forgot-an-erasure.md) | A recorded error forgot an erasure. |
| [US26](US26-the-checkpoint-recipe-blocked-scheduled-runs.md) | The recipe for checkpoints blocked every scheduled run. |
| [KO13](KO13-an-absent-field-removed-bounds.md) | A retention without a bound removed both, and a closed output moved a group. |
| [KO9](KO9-a-call-for-another-consumers-job.md) | A call was made for a job that another consumer had. |
| [KO11](KO11-a-token-passed-in-another-namespace.md) | An attempt's token could pass in another namespace. |
| [TC1](TC1-a-keyed-pop-never-passed-a-new-limit.md) | A keyed transaction that popped never got past a new limit. |
| [TC2](TC2-a-keyed-python-swap-never-succeeded.md) | A keyed Python swap of what Go had written never succeeded. |
| [TK1](TK1-a-batch-that-was-given-up-failed-the-next-call.md) | A run that gave up a lost batch failed at its next call. |
| [TK2](TK2-a-repeated-python-swap-was-called-not-applied.md) | The repeat of a keyed Python swap was called "not applied". |
| [TK5](TK5-a-chain-of-promises-never-heard-of-a-cancel.md) | A TypeScript call that awaited only promises never heard of a cancel. |
| [TK7](TK7-an-old-command-line-refused-marked-tokens.md) | After the raise, the last release's `keelson tx` refused every attempt's token. |
| [KO12](KO12-a-schedule-kept-an-old-law.md) | A schedule kept its zone's old law on upgraded nodes. |
| [KO36](KO36-a-completed-child-counted-as-terminated.md) | A completed child counted as terminated. |
| [KO5](KO5-a-terminate-just-after-a-failure.md) | A terminate just after a failure lists no refund. |
| [KO8](KO8-a-refund-overtook-after-twenty-seconds.md) | A refund overtook a child's charge if the terminate took over 20 s. |
| [OP13](OP13-a-short-retention-forgot-a-stray-call.md) | A short retention let a refund overtake a charge. |
| [OP17](OP17-an-errors-text-marked-a-run.md) | An error's text marked a run as owing a refund. |
| [RE1](RE1-a-losers-failed-refund-was-not-listed.md) | A loser's failed refund was not listed. |
| [RE2](RE2-a-fork-lost-an-updates-answer.md) | A fork applied an update, and its answer was lost. |
| [RE3](RE3-an-outer-race-dropped-a-failed-refund.md) | An outer race dropped a failed refund. |
| [RE4](RE4-a-signal-that-a-fork-had-used-was-listed.md) | A signal that a fork had used was listed as unread. |
| [RE5](RE5-a-signal-to-a-losers-child-vanished.md) | A signal to a loser's child vanished. |
| [leads-on-runs-in-format-14](leads-on-runs-in-format-14.md) | Leads on runs, settled for format 14. |
| [TA1](TA1-a-marks-time-was-too-late.md) | An archive's instant lacked writes from before its time. |
| [TA2](TA2-a-refused-frame-led-to-a-commit-without-its-reads.md) | Python's steps lost updates on a node of format 9. |
| [TC3 to TC6](TC3-TC4-TC5-TC6-open-finds-in-clients.md) | Four open bugs of the clients. |
| [RW1](RW1-a-deposed-leader-accepts-a-left-behind-folder.md) | A leader that woke from a freeze let a left-behind folder answer stale reads. |
| [RW4](RW4-a-refusal-trusts-one-machines-witness.md) | `cluster refuse` undid a write that a node had acknowledged on another machine. |
| [TI1](TI1-a-node-that-moves-back-keeps-an-old-bound.md) | So it did after a lone node had moved back with its current folder. |
| [TI2](TI2-a-leader-of-format-9-gives-no-proof.md) | A woken leader of format 9 still let a left-behind folder answer stale reads. |
| [a snapshot votes](a-snapshot-votes-after-a-failed-check.md) | A wrong leader and its copy outvoted the only sound replica. |
| [KO4](KO4-nobody-checks-a-busy-leader.md) | A busy leader's wrong rows spread to all copies unnoticed. |
| [KO23](KO23-unsealed-writes-of-a-lone-voter.md) | Some writes that only one disk held were not sealed. |
| [KO35](KO35-a-clones-collector-comes-too-soon.md) | A clone's collector could judge rows by a catalog that did not fit its files. |
| [a-dead-leaders-last-word](a-dead-leaders-last-word.md) | A dead leader's last message put off the election by 0.6 s. |
| [TB5, TB6](TB6-the-layouts-version-leapt-by-a-constant.md) | After two vouches, a partition kept lost settings, and clients a lost split. |
| [TJ5](TJ5-a-vouch-outran-a-released-nodes-recovery.md) | During an upgrade, a vouch outran a released node's recovery. |
| [TJ6](TJ6-a-restore-forgets-a-later-key.md) | Open: a restore cannot revoke a key that a node took after the backup. |
| [TJ7](TJ7-a-restore-without-tls-revoked-its-own-keys.md) | A restore without TLS revoked its own nodes' keys. |
| [TB1](TB1-lost-nodes-stayed-peers.md) | Lost nodes stayed peers, and a recovery forgot revocations. |
| [TB3](TB3-a-vouch-for-all-skipped-a-group.md) | A vouch for all skipped a group, and reported success. |
| [TB7](TB7-a-repeated-restore-denied-its-cluster.md) | A repeated restore said that no cluster was founded. |
| [SE6](SE6-a-clients-time-held-up-all-deletions.md) | A client's time held up the deletions of all namespaces. |
| [TD1](TD1-a-keyed-push-without-a-run-id-charged-twice.md) | A keyed push without a run id still charged twice. |
| [TD10](TD10-a-refund-waited-below-a-completed-grandchild.md) | A refund still waited below a completed grandchild. |
| [TD2](TD2-transactions-and-signals-started-runs-under-new-keys.md) | `TransactOnce` and keyed signals started runs under new keys. |
| [TD3](TD3-a-stand-in-returned-signals-out-of-order.md) | A stand-in returned signals out of order. |
| [TD5](TD5-a-run-under-a-stand-ins-id-refunded-early.md) | A run under a stand-in's id refunded before that one's charge. |
| [TD6](TD6-a-losers-debt-from-before-the-raise.md) | A loser's debt from before the raise was not listed. |
| [TD7](TD7-a-changed-retention-gave-new-keys.md) | A changed retention gave a start that was sent again new keys. |
| [TE1](TE1-a-lowering-gives-up-the-only-sound-copy.md) | Going to one replica deleted the only sound copy. |
| [TE2](TE2-after-a-vouch-a-damaged-log-costs-a-vote-for-good.md) | After any vouch, a follower with a damaged log on a half-full disk never got its vote back. |
| [TE3](TE3-rot-at-the-start-of-the-catalog-still-stops-a-partition.md) | Rot in the catalog's first block still stopped a partition's only replica. |
| [TE4](TE4-rot-in-an-outdated-filter-ends-a-lone-nodes-backups.md) | Rot in a filter that was no longer used ended a lone node's backups. |
| [TK4](TK4-a-listed-signals-repeat-was-a-duplicate.md) | The repeat of a signal that a stand-in had listed as unread was called a duplicate. |
| [TO1 to TO4, TP5 and TP6](TO1-TO4-TP5-TP6-open-finds-in-repairs.md) | Stalls and refusals that repairs have brought. |
| [TP7](TP7-typescript-changes-values-within-a-list.md) | TypeScript changed values within a list. |
| [KO17](KO17-a-cold-cluster-never-caught-up.md) | A cold cluster that was behind never caught up. |
| [BH1](BH1-a-backlog-left-no-room-for-garbage.md) | A backlog left a small node no room for garbage. |
| [BM1](BM1-memory-outside-the-heap-was-not-counted.md) | Memory outside Go's heap was not counted. |
| [KO25](KO25-fetched-rows-were-lost.md) | Fetched rows were lost before their use. |
| [FZ1](FZ1-a-freeze-of-all-nodes-cuts-calls-short.md) | A freeze of all nodes ended the leases that nobody could have renewed. |
| [TR1](TR1-a-warm-worker-hoarded-runs.md) | A warm worker hoarded runs behind a bottleneck of its own, beside idle ones. |
| [TR2](TR2-one-partition-shut-out-pythons-starts-in-all.md) | One partition, down or busy, shut out Python's starts in all. |
| [TR3](TR3-a-slow-disk-doubled-leases.md) | A slow disk doubled leases. |
| [ended-claims-pass-the-window](ended-claims-pass-the-window.md) | Claims whose wait had ended took a backlog past the window. |
| [Waves](new-work-waited-behind-a-wave-of-large-runs.md) | New work waited behind a wave of large runs. |
| [TP1](TP1-a-key-sent-again-during-the-outage-charged-twice.md) | A keyed signal that was sent again during an outage charged twice. |
| [TP2](TP2-keyed-starts-in-another-order-charged-twice.md) | Two keyed starts of one run, sent again in another order, charged twice. |
| [TP3](TP3-a-signal-that-a-plain-fork-listed-stayed-a-duplicate.md) | A signal that a plain run's fork had listed as unread stayed a duplicate. |
| [TP4](TP4-a-childs-signals-started-a-run-under-its-forks-id.md) | A child's signals started a run under its fork's id. |
| [TSX1](TSX1-a-repeat-to-a-stand-ins-id-was-read-twice.md) | A signal that a stand-in had handed back was read twice, if its repeat went to the stand-in's id. |
| [TSX2](TSX2-a-repeat-that-applies-after-the-release-charges-twice.md) | Open: a keyed signal that is sent again before the release, and applies after it, charges twice. |
| [TSX3](TSX3-a-listed-signal-stays-a-duplicate-once-its-source-is-gone.md) | Open: a listed signal stays a duplicate once its fork's source is gone. |
| [TSX5](TSX5-a-stand-in-with-many-signals-could-not-end.md) | A stand-in with many keyed signals could not end, and stalled its partition. |
| [a-later-run-took-the-place-of-a-childs-parent](a-later-run-took-the-place-of-a-childs-parent.md) | The next run of a parent's id took its place in a child that it only used. |
| [TQ1, TQ3](TQ1-TQ3-rebuilds-waited-in-line.md) | Rebuilds that waited in line were called stalled, and small ones waited for large ones. |
| [TQ2](TQ2-an-outage-kept-leads-out-of-the-leader-zone.md) | With the balancer off, an outage kept leads out of the leader zone. |
| [TQ4](TQ4-each-hand-over-restarted-the-balancers-wait.md) | Each hand-over restarted the balancer's wait. |
| [an-old-node-vouches-before-applying](an-old-node-vouches-before-applying.md) | In a rolling upgrade, a vouch could check the clocks against an unapplied counter. |
| [a-snapshots-test-depended-on-real-time](a-snapshots-test-depended-on-real-time.md) | The test of a large snapshot failed its premise now and then. |
| [TT2](TT2-a-wave-trickles-to-a-distant-worker.md) | A wave of large runs trickles to a distant worker. |
| [KN45, KN46](KN45-KN46-stolen-credentials.md) | A stolen operator's certificate, and a stolen token's own tokens, could not be ended. |
| [KN48](KN48-a-reader-saw-a-leases-secret.md) | A token that may only read saw the secret of a job's lease. |
| [KN47](KN47-a-planted-plain-value.md) | A client with a codec believed a value that was never encoded. |
| [FD1](FD1-idle-connections-stopped-replicas.md) | Idle connections stopped replicas. |
| [KN26, TY3](KN26-TY3-lending-through-endless-waits.md) | A parent and its child wait for each other under a full limit (open). |
| [KN32](KN32-many-partitions.md) | Many partitions passed a node's memory. |
| [KO15](KO15-large-values-that-were-read.md) | Large values that were read stayed in memory. |
| [KO16](KO16-a-panic-waited-for-the-log.md) | A panicking node hung if its log was full. |
| [KO22, ST 1](KO22-waits-kept-out-writes.md) | A client's waits kept out its own writes. |
| [KO26](KO26-kubernetes-evicted-a-node-that-still-voted.md) | Kubernetes could evict a node that still voted. |
| [KO27](KO27-a-mended-worker-was-turned-away.md) | One mended worker among a hundred freed blocked runs slowly. |
| [KO32](KO32-a-small-namespace-waited-behind-a-hog.md) | A small namespace waited behind a hog's entries in flight. |
| [KO40](KO40-limits-of-containers.md) | A container's limits were overlooked. |
| [RW3](RW3-readyz-counted-from-the-first-probe.md) | `/readyz` counted its 30 seconds from the first probe. |
| [SE1](SE1-a-second-consumer-killed-a-short-command.md) | A second consumer killed a short command. |
| [SE3](SE3-a-child-in-its-own-session-outlived-consume.md) | A child in its own session outlived `consume`. |
| [SH2](SH2-a-half-kept-the-others-room.md) | A half of a split kept the other's sleeping runs, and was not split again. |
| [TC4](TC4-a-burst-jammed-its-connection.md) | A burst of large puts jammed its gRPC connection. |
| [TC5](TC5-a-scan-waited-for-its-own-memory.md) | A lone scan waited for its own memory. |
| [TD4](TD4-a-backlog-made-a-limit-forget-its-popped-jobs.md) | After a recovery, a backlog made a limit forget its popped jobs. |
| [TH4](TH4-deletes-filled-the-disk.md) | Deletes of small keys filled a nearly full disk, and stopped its replica. |
| [TO1 to TO3](TO1-TO3-one-kind-of-work-kept-out-another.md) | On the fullest disks, one kind of work kept out another. |
| [US28](US28-the-setup-ended-with-a-critical-alert.md) | The set-up ended with a critical alert. |
| [WU1, WU2](WU1-WU2-watches-fell-behind-for-good.md) | Watches fell behind for good. |
| [WU1, what is left](WU1-watches-that-come-one-after-another.md) | Watches that come one after another each read their gap. |
| [KO48](KO48-a-drain-took-a-partition-along.md) | A test of recoveries lost a partition with its directory. |
| [a-sound-node-was-said-to-be-replaced](a-sound-node-was-said-to-be-replaced.md) | A sound node was said to run twice. |
| [KO41](KO41-the-front-of-a-workers-line.md) | Runs at the front of a Go worker's line could wait for over a minute. |
| [OD3](OD3-a-hung-call-held-up-other-branches.md) | A hung call beside an abandoned one held up a Go or Python run for good. |
| [PT5](PT5-a-python-worker-lost-its-leases-with-its-node.md) | A Python worker lost its leases with its node, and on 3.11 to its user's threads. |
| [TC3](TC3-the-brake-stopped-another-clients-leases.md) | From Python 3.12 on, the brake cost a second client's consumer its leases. |
| [TC6](TC6-a-delegating-context-manager-blocked-a-run.md) | A context manager that caught an exception through `yield from` blocked a sound Python run. |
| [TW1](TW1-a-python-call-outlived-its-hold.md) | A Python call on a busy link charged after its refund. |
| [WU6](WU6-a-job-woke-dozens-of-python-consumers.md) | A job woke dozens of idle Python consumers. |
| [CS1, CS2, CS6, KO24](CS1-erasure-looked-like-retention.md) | The console did not know of erasures. |
| [CS3](CS3-the-console-asked-for-a-refund-twice.md) | The console asked for a refund that had been dealt with. |
| [CS4, CS5, CS7, CS8, CS9](CS4-the-console-said-more-than-it-knew.md) | The console said more than it knew. |
| [TU1](TU1-a-release-resumed-one-run-in-each-commit.md) | A release resumed one run in each commit. |
| [TV1](TV1-after-a-freeze-a-failover-counted-as-an-unmeasured-outage.md) | After a short freeze, a failover counted as an unmeasured outage. |
| [TV2](TV2-a-warm-worker-whose-calls-failed-drew-all-runs.md) | A warm worker whose calls failed drew all runs, and their retries. |
| [TV3](TV3-a-stand-in-with-many-signals-from-outboxes-could-not-end.md) | A stand-in with many signals from outboxes could not end. |
| [TW2](TW2-a-shipper-outlived-an-adoption.md) | A shipper whose cluster was gone outlived an adoption. |
| [TW3](TW3-two-archives-shared-a-hold.md) | Two archives of one address shared their hold. |
| [TW4](TW4-a-burst-stopped-a-shipper.md) | One burst stopped a shipper on a thin link for good. |
| [TW6](TW6-a-consumer-on-a-thin-link-never-got-a-job.md) | A consumer on a thin link never got a job. |
| [TX1 to TX5](TX1-TX5-a-spared-follower-did-worse.md) | A follower that was spared for its full disk did worse than before, and could stop its partition. |
| [a-partial-vouch-said-not-applied](a-partial-vouch-said-not-applied.md) | A partial `cluster vouch --all` said both "has made a change" and "not applied". |
| [a-store-beneath-a-mount-point](a-store-beneath-a-mount-point.md) | A command founded a new store beneath a mount point. |
| [TOO1](TOO1-a-given-back-store-forgot-its-trial.md) | A store that was given back forgot its trial. |
| [TOO2](TOO2-a-restore-failed-on-a-thin-link.md) | A restore to three nodes failed on a thin link. |
| [TOO3](TOO3-a-copied-archive-shares-its-hold.md) | A copied archive shares its hold. |
| [TOO4](TOO4-an-adopted-folder-was-not-guarded.md) | An adopted folder store was not guarded. |
| [TOO5](TOO5-the-console-called-a-redriven-refund-dealt-with.md) | The console called an untouched refund dealt with. |
| [TOO6](TOO6-a-slow-node-held-up-the-archive.md) | One slow node held up the archive. |
| [a-trial-was-restored-unasked](a-trial-was-restored-unasked.md) | A trial that had had the store was restored unasked. |
| [full-disks-refused-an-unchanged-schedule](full-disks-refused-an-unchanged-schedule.md) | Full disks refused an unchanged schedule. |
| [keelsontest-could-not-roll-back](keelsontest-could-not-roll-back.md) | `keelsontest` could not test a rollback. |
| [old-damage-blocked-a-newer-backup](old-damage-blocked-a-newer-backup.md) | Damage in an abandoned archive blocked a newer backup. |
| [TY11 to TY16](TY11-TY16-holes-in-the-repairs-of-runs.md) | Holes in the repairs of runs. |
| [TY17, TY18](TY17-TY18-time-outs-without-room-were-lost.md) | Under a full limit, two kinds of time-out never struck. |
| [A shut limit](a-limit-stayed-shut-on-the-fullest-disks.md) | After a recovery, a limit stayed shut on the fullest disks. |
| [TMM6](TMM6-large-gets-pass-the-memory.md) | Large gets from many partitions at once pass a node's memory. |
| [TZ5](TZ5-retrying-branches-stayed-on-a-jammed-worker.md) | A run with many retrying branches stayed on a jammed Python worker. |
| [TZ6](TZ6-a-zero-time-in-a-branchs-call.md) | In a branch, a Go call that asked its Run for the time went on with the year 1. |
| [TMM4, TMM5](TMM4-TMM5-surplus-waits-were-never-served.md) | Surplus waits were never served. |
| [TMM7](TMM7-the-directory-was-left-unrepaired.md) | The directory was left unrepaired. |
| [TNN2](TNN2-watches-fell-behind-after-a-break.md) | Watches that resumed after a break fell ever further behind. |
| [TZ2 to TZ4](TZ2-TZ4-holes-in-the-repairs-of-clients.md) | Holes in the repairs of clients. |
| [TLL1 and TLL2](TLL1-TLL2-a-tie-was-forgotten.md) | A tie was forgotten, and an outvoting was taken for one. |
| [TLL3](TLL3-a-reused-name-hid-an-heir.md) | A long lineage and a reused name hid an heir. |
| [TO4](TO4-a-restore-spared-a-removed-key.md) | A restore without TLS spared a removed node's key for good. |
| [a-branch-did-not-stay-beside-its-code](a-branch-did-not-stay-beside-its-code.md) | A branch no longer stayed beside its abandoned code. |
| [TP5](TP5-the-advice-after-a-keyed-swap-failed.md) | The advice after a keyed swap's refusal failed. |
| [TW5](TW5-a-busy-link-blocked-sound-python-runs.md) | A backlog on a thin link blocked sound Python runs. |
| [a-type-that-sorts-reordered-a-list](a-type-that-sorts-reordered-a-list.md) | A type that sorts reorders a stored list. A fix was taken back for UG1 to UG5 and UG7. |
| [UG2](UG2-digits-kept-a-put-from-being-tidied.md) | Digits kept a Go put from being tidied. |
| [UG5](UG5-a-default-upset-the-pairing-of-a-set.md) | A default upset the pairing of a Python set. |
| [UG6](UG6-a-pydantic-set-makes-a-repeat-another-request.md) | A set in a pydantic model makes a repeat another request. |
| [three-values-that-look-alike](three-values-that-look-alike.md) | Three changes of values that no SDK can see. |
| [TY15](TY15-older-work-overtakes-a-keyed-start.md) | A job from the backup overtook a keyed start, and charged twice. |
| [TY16](TY16-a-repeat-over-http-passes-for-new.md) | A repeat over HTTP that waited until after the release passed for new. |
| [UC2](UC2-a-python-branch-jammed-its-own-run.md) | A Python branch that computed for 5 s was played again for ever. |
| [UC3](UC3-abandoned-code-raced-on-the-logger.md) | Abandoned code that logged had a data race in the Go SDK. |
| [UD1](UD1-a-restore-of-format-13-released-new-keys.md) | After a restore of a backup of format 13, keyed requests charged twice. |
| [UD2](UD2-the-raise-ended-calls-that-checkpoint.md) | The raise told live calls that they had ended. |
| [UD3](UD3-a-recovery-closed-the-way-back.md) | After a recovery before the raise, the last release could not read new backups. |
| [UF1](UF1-a-side-without-a-snapshot-stopped-its-group.md) | A side of a tie got no snapshot, and its group stopped. |
| [UF2](UF2-a-rebuilt-giver-was-outvoted-by-its-copies.md) | A rebuilt giver was outvoted by its former copies. |
| [UA3](UA3-a-terminate-forgot-dropped-compensations.md) | A terminate forgot the compensations that a continue-as-new had dropped. |
| [UE1, UE2, UE3, UE5](UE1-UE2-UE3-UE5-rival-starts-were-noted-starter-by-starter.md) | After a loss, a run that another starter had won charged twice. |
| [UE4](UE4-a-terminate-after-a-refused-step-elsewhere.md) | A terminate just after another partition had refused a step listed nothing. |
| [UE6](UE6-only-a-keyed-signal-was-dated-back.md) | A keyed start that waited in a frozen node passed for new. |
| [UB3, UC1](UB3-UC1-surplus-watches-ended-as-truncated.md) | Surplus watches ended as truncated. |
| [UC4](UC4-typescript-copies-of-two-releases.md) | Copies of the TypeScript SDK from two releases cannot share a client. |
| [UB2](UB2-a-node-at-4-mbit-held-up-the-archive.md) | A node with a link of 4 Mbit/s held up the archive. |
| [UB4](UB4-a-trial-outlived-the-owner.md) | A store that passed from a trial to an heir forgot the trial. |
| [UA1, UA2](UA1-UA2-unconfirmed-entries-escaped-the-doubt.md) | What an heir's unconfirmed entries had done was in no doubt. |
| [UB1](UB1-only-a-time-out-could-win-without-room.md) | Under a full limit, a signal or an inner race could not decide a parent's race. |
| [UH3](UH3-parents-without-room-fill-their-workers.md) | Parents without room fill their workers. |
| [UI1](UI1-a-dead-client-ended-all-large-scans.md) | A client that died in a scan ended all large scans. |
| [UJ1, UJ2, UJ4, UJ5](UJ1-UJ5-finds-in-the-rule-for-rivals.md) | Finds in the rule for rival starts. |
| [UK1, UK2](UK1-UK2-a-kept-side-left-with-its-node.md) | A side of a tie that was set aside could still be lost. |
| [UI3](UI3-a-lowered-go-set-is-no-repeat.md) | In Go, a keyed put whose type lowers a set is no repeat of itself, by chance. |
| [UM1, UM2](UM1-UM2-remainders-of-kept-sides.md) | Remainders of a side that is set aside. |
| [UL2](UL2-the-sdks-disagree-on-a-nested-losers-refund.md) | The SDKs disagree on a nested loser's failed refund. |
| [UN2](UN2-a-closing-store-can-panic-its-node.md) | A store that closes before a rewrite panics its node. |
