# L32: after a vouch, a site applied a request that it had refused

Found by a tester, by reading.

**How it showed.** A site refused a step's request, and the worker tried again or recorded the failure. The site then went back to an old disk, and got the first request again from home's outbox. Now it succeeded, and the run was paused over effects that it should not have had.

**Cause.** A site skips what was sent before home knew of a recovery ([K16](K16-a-deposed-heir-applies-a-step-twice.md)). It judged that by the layout's count of recoveries, which a vouch does not raise.

**Fix.** A partition names its last vouch, and skips each request that does not carry that name. Home learns the name from the skip, or from a probe that returns, and keeps it for the site's slots.
A request with the name was therefore sent after the vouch, and no lost entry can have answered it. The name also comes home behind any old success that the vouch has brought back. No two clocks are compared.

**Test.** `TestAVouchedSiteDoesNotApplyARequestThatWasAnswered`, `TestARunIsPausedIfAVouchedSiteFindsThatARecordedStepWasLost` and `TestOnlyAHomesFirstRequestAfterEachVouchIsSkipped` fail without the fix.
`TestAChildGetsBackThePlacesOfFollowersWhoseNoticesAVouchHasLost` covers the roll call after a vouch, which already worked.

**Cost.** After each vouch, the requests that a partition sends to that site before the first answer comes take one more attempt, however much later that is. Format: a field in requests, outcomes and probes,
and in a partition's head about 20 bytes for each site that it knows to have had a vouch.

## A next attempt at another site

**How it showed.** A request succeeded in a deposed leader's log. The majority refused it, and the step was done in another partition. A vouch for the deposed leader and an old disk then brought the success back, so both attempts had effects.

**Cause.** A vouch commits all of the best log. An heir first asks whether another partition has heard from a later leader (K16), and a vouch did not.
No rule in the views can mend that, since the old entry is applied before the first entry that tells of the vouch.

**Fix.** The status, both kinds of vouch and the recovery now put the heir's question (`AskAllAndRecall`). They do so for each group that has an unproven replica and no leader, lacks a voter, and has unconfirmed entries in its best log.
If that log is overtaken, all of the group's disks count as known to be old. The one test of a majority then fails, so `vouch --all` leaves the group out and `cluster recover` takes it, and its heir drops what is unconfirmed.
A vouch for one node refuses that partition, and holds for the others. Raft and the replicas are unchanged.

- **A vouch for a majority of current disks is not refused.** A message is sent only from a committed entry. Such a majority has that entry, so its best log ends in that term or a later one.
  The logs are looked at again after the answer, since they may have elected the later leader meanwhile. K16's counter leaves out a majority that a recovery gave up.
  A message from a later era does not count, because a rival history that was given up may have the higher terms.
- **There is one way out.** All the commands judge by the same test. A refusal saves nothing, so if the silent node returns, the group goes on by itself and loses nothing.
- **Why not cut the logs at a vouch.** All replicas would have to do so before any of them votes, also those that are not in doubt. A recovery already has that rule.

**Test.** `TestAVouchIsRefusedOnlyIfALaterLeaderWasHeardOf` has whole nodes: an old disk, the same when the other partition has rebooted too, the silent node's return, current disks, and no later leader. The mutant is `vouch-trusts-an-overtaken-log`.
`TestAVouchForADeposedLeaderDoesNotApplyAStepThatWentElsewhereTwice` has only views, and used to bring the entry back by its own hand. As in K16, it now does so unless home's marks say otherwise, so it shows only that those marks suffice.
Its demand for a pause is now `TestARunIsPausedIfAVouchGivesItsStepEffectsAtTwoSites`. No test has a step on whole nodes, nor the second look, nor a rival history.

**Cost.** Such a group needs a recovery where a vouch used to do. That removes the silent node for good, and drops entries that the heir did not know to be committed, even acknowledged ones.
A vouch for one node first asks all nodes, and waits up to two seconds for one that hangs. While groups wait, a status asks each node once more for each. `Holding` has a new field. Entries, rows and files are unchanged.

### Four cases that the question missed

A review had read these from the code. All four were reproduced: a vouch was accepted though home had heard from a later leader.

| the case | the fix | test |
|---|---|---|
| Home's replicas are still opening, or have the message only in their logs. | A replica also searches what it has not applied, since even an uncommitted batch was sent from a committed entry. One that is opening, or has over 64 committed entries to apply, says so. A vouch or an heir then asks again, for up to 30 s. | `TestAVouchWaitsForReplicasThatAreStillOpening`, `TestAMessageTellsOfALaterLeaderBeforeItIsApplied` |
| An old disk without unconfirmed entries is vouched for alone. The deposed leader can then return and win with its vote. | While no majority answers, a vouch asks whether or not there are unconfirmed entries. A log with a replaced entry can get that vote only if the old disk is overtaken too. | `TestAVouchForAnOldDiskAloneIsRefusedIfALaterLeaderWasHeardOf` |
| All voters answer, and most know that their disks are old. | Such a group is asked for too. If it is overtaken it has no majority, so `cluster recover` takes it, and gives up no node. | `TestAVouchIsRefusedIfAllAnswerAndMostDisksAreFromBeforeALaterLeader` |
| Some message is from a later era, which made the whole answer no. | The question leaves out later eras, so a message from the log's own era still counts. | `TestAMessageFromALaterEraHidesNoLaterLeader` |

A half whose split was logged before the deposed leader's term [cannot be missed](K16-a-deposed-heir-applies-a-step-twice.md#a-split-from-an-earlier-term-cannot-be-missed).
No test has a replica with much to apply, nor an heir that waits.

**Cost.** A vouch or an heir can wait 30 s for a replica of any partition that is slow to open. A vouch for one disk that has missed an election can be refused until a majority is up, even if that disk only lagged.
The question and its answer have a new field each. Raft is unchanged.

## A home that is silent

**A wrong argument.** We had held that no rule can be right while no replica that answers has a message from the later leader. In one story the last entry was acknowledged, in the other it was replaced,
and all that answers is the same. "Only waiting would serve both, and a vouch is the order not to wait." But that order is about the *site's* silent node. The witness is *home*, which nobody has given up.

**Fix.** The question has a third answer. A replica without a leader reports the slots of the runs whose steps are in its unconfirmed entries (`LogTail`). Each of their homes must deny a later leader,
or else a vouch leaves the group out and an heir asks again.

- Home has denied once the replicas that did so pass the one test of a majority. So a home that cannot is one that `cluster recover` takes, and there is always a way out.
- A replica that has stopped, is empty, cannot read its log or is known to be old denies nothing. Nor does a node that is still opening a replica after 30 s.
- A home that is being recovered has no voters, and has denied once all of its hosts have. Replicas answer without a leader, so two heirs never wait for each other.
- A tail that is unknown may have any home. That covers a node of format 5's build, and a vouch for fewer disks than a majority, which holds until an unseen log returns.
- A message from a later era now refuses the vouch, which deletes `UpToTerm`. Home has acted on it, whichever history is kept.
- A group that lacks a voter is asked about even without unconfirmed entries, since the deposed leader may return before the election. We had rejected that only for its price.

| option | result |
|---|---|
| Wait for every other partition, as a prototype did (+70, −11 lines). | One partition without a majority held up the vouch for all. |
| Wait only for the homes of the tail's steps. | Chosen. A status reads the unconfirmed entries of each replica that has no leader. |
| Drop every unconfirmed entry, as etcd does when it forces a new cluster. | In a prototype, both recoveries lost a write that had been acknowledged two seconds before. It is the operator's choice, `recover --drop-unconfirmed`. |

That option leaves the directory alone, whose last entry may revoke a token. It is refused for an heir whose build would ignore it.

**Test.** `TestAVouchWaitsForTheHomeOfAnUnconfirmedStep` has a real step on whole nodes, with home down and then with its replicas stopped. It demands that the replaced entry stays away, and that one which nobody replaced is kept.
It replaces the open test, which applied the vouch by its own hand, so that no refusal could pass it. `silent_home_test.go`, `overtaken_test.go` and `placement/homes_test.go` have the other cases.

**Cost.** Disks that have missed a leader of whom another partition has heard always need a recovery.

### What is left

If home has lost the refusal too, no disk tells a replaced entry from an acknowledged one, and waiting brings nothing. It is the same for a plain write, whose only witness is a client. The commands say so before they act.


## A group that needs no operator

If all voters answered, and most of their disks were old without knowing it, the group elected the deposed leader and nobody asked home. So it did if that leader returned just after a vouch.

**Fix.** A replica in doubt does not resume while the best log has unconfirmed entries, until its node has put the same question to the homes of their steps (`replica/tail.go`, `member/tails.go`).
It does not ask if a peer leads, or if most voters end at that entry and are still in its term, which has committed it. If home has heard of a later leader, the group needs a recovery.

| option | verdict |
|---|---|
| Every vouch waits for every partition. | It closes only the moment after a vouch. The same leader could return a moment before. |
| The deposed leader asks before it stands. | It may never have rebooted, and so cannot know that anything is in doubt. |
| Each replica in doubt asks. | Chosen. A node asks only the log's holder and the homes' hosts, four logs at a time. |

**Test.** `TestRebootedDisksAskHomeBeforeTheyElectALogWithAnUnconfirmedStep`.

**Cost.** After a power cut under load, a partition whose machines are all back may wait for a home that has lost its majority. On a crowded machine, 64 partitions on three nodes had leaders
3.3, 3.7 and 3.6 s after a power cut under load, and 2.9, 4.1 and 3.7 s without the questions. The simulator has no node around its replicas, and does not play this wait.

**Two more found by reading.** The new half of a split counted as having denied while any replica of the old half had yet to apply the fork, even if the only copy that could know was closed.
And one replica that was opening or far behind kept its whole node from denying, for all of its partitions.

A group of one that went on from an old disk without a vouch may be behind the marks of its own lost terms. If it then grows, a vouch for current disks can be refused until its term or its counter has passed those.

### A second reading of the wait

It looked for an order of events in which a sound group never elects. The tests are in `rebooted_tail_test.go`, on whole nodes.

| the story | the result |
|---|---|
| Two partitions hold each other's steps, and all machines reboot. | Both elect. |
| Home has moved, its old nodes are gone, and the log's holder has the old layout. | It elects. |
| Home is the site's own new half. One node has it, one cannot open it, and the third has yet to fork. | **Neither half elected.** The third copy needs the old half's election, which waited for it, and a recovery does not take a half that is being born. One closed copy had a veto. Now a majority of the other nodes is enough. |
| No copy of home is left. | **The site waited for good**, and both a vouch and a recovery refused. `vouch --salvage` now ends the wait, but only where a recovery is impossible. |

The split's test at first failed now and then with the fix. The third disk was sometimes copied before it knew its slots, so its node opened an empty copy of the new half.
Home then had one copy that answered, and the wait was right. The test now copies the disk later.

Naming all of home's nodes in `--without` would have needed no new option. But operators name nodes there that are merely down, so it cannot mean that a partition is gone.

Nodes of format 5 were only read. One that holds the best log does not name its steps' homes, so that group waits for a majority of every partition.

**A leader that was paused.** A replica asked nothing if a peer led. So a deposed leader that woke beside a majority of old disks committed its entry unasked. Now a leader counts only once it has committed
all that it had at its first report, which can cost a follower of a busy one another roll call, of 100 ms. `TestALeaderThatWakesBesideRebootedFollowersHasItsTailHeld` fails without that.
By reading, a request that such a leader logs only after its first report is still not asked about.
