# Open bugs

Each line says what is still wrong. An id with a star is fixed in part, and [its own file](README.md) says what was done or tried.
[The verdicts](verdicts.md) also have the leads that nobody has tried, and the limits that have no fix.

## With a check

`make open-checks` shows each of these on real processes.

- DK3: Plain appends fill the smallest of three disks, and deleting the data does not bring that node back, though a drain works
- GB10: Under a limit for each key and one for all, a busy parent never gets its room back from its child, which is new in format 10
- GO26\*: A call that kills its worker after its run was let go kills workers without end
- KN9\*: With default options, a call of over five minutes is begun again beside itself. In a branch, its late success can still be dropped
- KN13\*: A child from before format 9 pays after its parent has refunded, until the raise to 10, and after it if a middle generation started the child
- KN21\*: At format 5, setting one bound silently drops the others
- KN42\*: One namespace can fill the disks until all writes are refused, or overload a partition
- LF3: After a codec is turned on, the repeat of a keyed delete is refused
- LF4: An update that is repeated with its fields in another order is refused
- LF7: A signal that a race's loser has read is neither given back nor listed if another loser waits for the same name
- LF8: A job that an ended branch has left to run out fails the run's later, unrelated call, which is new in format 10
- SD3: Older Go code is refused an edit of two embedded statuses if one takes the text that the other had, which is new in format 10
- TS8: In TypeScript, a typo under `try` lets the `finally` block record its step, and mended code can then never continue the run
- UP7: After a restore, a wiped node whose `--join` names a removed node never takes up its place, which is new in format 10

## With a test that is expected to fail

`make open-bugs` shows these, and [the guarantees](../../docs/guarantees.md#known-issues) name the tests. A test shows only the first
sentence of its line.

- CB3\*: After a codec is turned on, the repeat of a start without an idempotency key is refused. So is that of a write from before format 10
- CR1\*: A process with lone replicas that is replaced while it is cut off acknowledges writes that are lost. So does the replaced node of a cluster of one
- GO2\*, CL2\*: In Go, a struct that replaces another and shares a value with it inherits its unknown fields. So does an embedded struct without a text, or of one field
- KN1\*: A race's loser that has read a signal, and waits for another of that name, keeps the first, unlisted
- KN11\*: After a restore and a release, a run more than four starts below a released one can have new keys with no pause. So can a generation that ends later than the lost one, and a lost run that a client starts again
- KN16: In Go, a renamed field reads as zero. So does a misspelled one. A fix was taken back
- KN24: After an outage, shown times are behind while one clock is slow and a third node is down. No fix is known
- KN26\*: Under a full limit, a parent that waits for a signal of its held child hangs. A fix was taken back
- KN27\*: Two quick kills quarantine a sound replica, which stays closed if it is alone or no peer has applied the entry
- KN28\*: Parallel signals of over 9 MiB in all block their run. In a full history, so does any step of a branch but a child's start or its wait
- KN29: A transaction on a busy key can lose without end to plain puts and adds. A slow one can lose to any rival. A fix was taken back
- KN30: A crowd of swapping steps on one key takes minutes
- KN34: A sound run is paused if four of its workers in a row are cut off. The death of a Python worker's node counts too
- KN35: After a lopsided split, one entry steps over all of the other half's runs
- KN36: A leader with lossy links keeps the lead
- KN39: After a power cut, a sound partition can wait for another that has no majority
- KN50\*: A limit does not count work from before it was set. After a recovery, popped jobs can come on top, and so can runs after some vouches
- KN51: A call can act after a cancel, a pause or a terminate has returned. Only an order that waits for calls to end could close that
- KN53: One wrong clock can hold up all messages between two partitions
- ND2\*: A wiped node waits if its `--join` has a removed node under a name that leads to no address of the layout, which is new in format 10
- PR3: Under a full limit, a parent's time-out on its waiting child never strikes. A fix was taken back
- TY7\*: Go refuses older code's edit if a map's entry gets just the data that another had, and their unknown fields differ, which is new in format 10

Python's own tests have one more, `test_pings_go_on_while_many_threads_compute`.

- PT5\*: A Python worker can lose leases to threads that the user's code starts. So it can to a thousand calls that compute at one instant

## Without a test

What is left of these bugs has no test.

- CB2\*: In Go, a job that `PopTx` cannot open for want of the codec's key loses an attempt. So does one that is popped and released
- CN7\*: Python refuses a value with a lazy cache that has a class default
- DK1\*: After a pause of a second, a node's lone replicas wait while all other nodes are silent, which is new in format 10
- FW7\*: A refund can overtake what a detached child's own children have sent
- KN6\*: A last write whose headers have all rotted passes for one that was never made. No fix is known
- KN7\*: An unseen job still loses an attempt if its client dies with the answer, or closes during an outage, and a dead letter with an order key stays dead. Python lacks the fix for long outages
- KN23\*: That a deposed leader's versions and fencing tokens never meet its successor's after a recovery is not proved. A further fix was taken back
- KN31\*: Placement ignores free room, so a move to a full node waits for `--replace-after`. Schedules go on starting runs on full disks
- KN32\*: `--memory` is no hard bound, and no container's limit was tried
- KN41\*: A starved TypeScript worker can lose leases
- KN44\*: A revoked token works on a node that reaches nobody, and after a recovery none of whose nodes has the revocation. No fix is known
- LD4\*: A refused repeat can be followed by its first copy if the caller's hang-up never reaches the node. The node asks the kernel only on Linux
- LF6\*: If a run has popped a job, and the branches of a later parallel step pop too, no call after their join is refused over a lost lease
- OT4\*, KN18\*: Old disks do not wait for a partition that is down, which may know of a later leader. A write can then be lost, or a refused step come back
- PR4\*: Under a limit of one, a busy parent can work in the middle of a child that waits for another's signal
- PR5\*: The TypeScript SDK of format 9 blocks a run for a back-off at each race that waits for its loser's child, and repeats the calls beside it, which is new in format 10
- PR8\*: After a signal's `not_found`, another sender's first copy can apply late. After a `run_ended`, different senders' clocks are still compared
- PT10\*: A Python commit whose reads never fit the node's memory is put off for ever
- PT15\*: A Python step is taken during a bug if an exit or an `except` might end the exception, as an exit that tests for it might
- PT19\*, TY9\*: A true repeat is refused if it has a nil slice for `[]`, or respells a lone float, over 64 KiB of JSON, or anything under a codec
- TY3\*: Under a limit, a child that works until its parent stops it hangs with that parent, which is new in format 10
- TY5\*: A compensation whose code has handled a failed step is still listed after a terminate, for a race's loser, under an older SDK's codec, and if the run's error is very long
- UP3\*: A group that grows from one replica while a zone is away gets two replicas in one zone, whose loss then needs a recovery
- UP4\*, UP5\*: After a restore, a run that never continues as new has each of its jobs without a run id paused. A bulk resume ends every reason for a pause

Nothing was mended of these.

- CT2: After a restore, open pages of the console show lost steps and records. It was seen once
- KN4: `stream consume` skips records for its group through a socket, on macOS, and behind a filter. The last has no fix
- KN25: The cluster collapses when its state outgrows memory
- KN37: A second `stream consume --limit` can hang for an hour
- KN52: Takeover within five seconds does not hold for Python
- KN54: One partition may disturb others on a shared link. It was never reproduced
- KN55: Priorities hold only within a partition, `cluster init` fails while nodes are starting, a frozen node holds up a backup for 90 s, a branch's wait can lose its span, and `KeelsonNodeDown` can be silent
- KN56: `cold.json` failed its audit, with 1,053,255 cases against "each job became exactly one booking"

These would take new features.

- KN45: A stolen operator's certificate is an admin for two years
- KN46: Tokens that a stolen admin token has made survive its revocation
- KN47: A payload codec accepts values that were never encoded

These have shown, and have no id.

- A cancel swallows a signal that its run has read and not acted on. [Listing it was taken back](KN1-TY4-signals-that-nobody-acted-on.md)
- A move [deletes the folder of a rival history](a-rivals-folder-was-deleted-by-a-move.md) for one in 256 pairs of rival vouches
- A second damage to a node's log deletes the first `damaged-log`, which a closed replica may still need
- `examples/transfer` accepts a payee whose balance an add refuses, such as the largest integer, so the deposit would be undelivered
