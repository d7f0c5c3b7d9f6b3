# P2: after a restore or a recovery, one payment got the idempotency key of another

Found by the review of the whole system at `83aab9c`.

**How it showed.** A run read the signal `invoice-1` and charged it. A restore lost both. `invoice-2` then took the same place, was charged under the same key, and got the first receipt.

**Cause.** A key is made of the run's incarnation and the call's name and occurrence. It does not depend on what the run has read.

**Why not another key.** If the key depended on the signal, a booking whose wait ends the other way after a restore would be charged twice. The account and the booking have the same history up to their first call, and
only their code's meaning differs, so no rule can tell them apart.

**Fix.** Keys stay as they are, and the run is held where its key is in doubt (`internal/core/view/workflow/doubt.go`).

- A run *repeats lost steps* if it existed at the loss, comes from a job that did, or is a child of such a run. That lasts through a continue-as-new.
- Until it records a step other than a sleep or a join, it is surely on its old path, and its call is the same call. It goes on by itself.
- After that it is paused, once, before its next call, and before it starts a run whose keys would come from its own. The reason says why, and what to do.
- `keelson workflow release` resumes all such runs of a namespace, or of one workflow. They keep their keys, so the booking is charged once.

Both SDKs already open a call before its code starts if the activation asks for that, so the log decides and neither SDK has changed.

**Test.** `TestAfterARestoreNoCallSilentlyGetsAnothersKeyAndABookingIsChargedOnce` in `sdk/conformance` checks both properties in both SDKs, with real processes. `doubt_test.go` covers each kind of step after a recovery.

**Cost.** Availability: after a restore, or a recovery even if it lost nothing, most runs that were under way and make calls wait for an operator.
Until the release, each of its calls costs one more command. There are new fields in a run's row and in the partition's head.

**Relatives.** A commit, a pop, a wait that times out, `Now`, `Rand`, a child's result and an earlier call's result all count as steps that may end otherwise.

**Review.** A second reader found that a run which is started *again* after the loss, with its old incarnation, was taken for a new one and was not held. That was so for a repeated step's start, push or signal
with a start, for a step that its site had lost, a message that is delivered again, a request that is sent again, a schedule's repeated time, and the child of a released run. `started_again_test.go` failed for each.

Now a `Repetition` goes wherever an origin does: in messages, visits, jobs and starts that wait. A request, a message or a schedule's time has one if it is not younger than its partition's last loss. A commit that is repeated
may have read other data, so the run that it starts is held even before its first call. A run that is resumed by itself passes the doubt on.

This costs a time in each message that can start a run, and more runs wait for a release, among them those whose start was first sent during the outage.
A request's age comes from its client's clock. If that is behind, new runs are held for that long after the loss.

**A later review** started runs a minute after a recovery of both partitions, and with no recovery: by a commit, from the outbox, as a child, by a push and by a signal, at home and elsewhere. None of the 28 was held.
But the doubt never left a chain of runs in which each starts the next, since every one of them was held, released, and passed it on. Ten of ten were held, the last nine days after the recovery.
That is [P2b](P2b-a-release-stands-for-its-loss.md).
