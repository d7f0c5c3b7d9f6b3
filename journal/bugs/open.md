# Open bugs

Each line says what is still wrong. An id with a star is fixed in part, and [its own file](README.md) says what was done or tried.
*No fix is possible* means that two stories look alike to the system, and need different answers. That is an argument, not a proof.
[The verdicts](verdicts.md) also have the leads that are unsettled or concern only speed, and the documented limits that have no fix.

## With a check

`make open-checks` shows each of these on real processes. It needs root, and CI does not run it.

- DK3: Plain appends fill the smallest of three disks, and deleting the data does not bring that node back, though a drain works. A fix was taken back
- KN9\*: With default options, a call of over five minutes is begun again beside itself, and its result is dropped if the second attempt ends first. No fix is possible, since a slow call looks like one that hangs
- KN13\*: A child from before format 9 pays after its parent has refunded, until the raise to 12 has reached it. No fix is possible before the raise, since entries must apply as in their release. The raise does not reach it if its parent's fork has continued as new, which an expected failure shows
- KN21\*: At format 5, setting one bound silently drops the others. There that is also the only way to remove one. An old schedule that is set again keeps its old days until the raise to 12
- KN25\*: The cluster collapses when its state outgrows memory
- KN32\*: `--memory` is no hard bound: a node of 512 MiB with 512 partitions takes over 800. No container's limit was tried
- KN37\*: A second `stream consume --limit` can wait for a minute, and then gets the first one's unread lines too. For a socket that is new in format 12, as the price of KN4's fix
- KN41\*: A starved TypeScript worker can lose leases, or finish no run
- KN42\*: One namespace can fill the disks until all writes are refused, or overload a partition. Quotas would be a feature
- NX4\*: `stream consume` into a socket, as under Node.js, is up to twenty times slower, which is new in format 12. It is the price of KN4's fix. Its check does not show it every time
- NY1: A process with lone replicas that is cut off alone and replaced acknowledges lost writes for about 14 seconds. This is a part of CR1, and no fix was tried
- SD3: Older Go code is refused an edit of two embedded statuses, which is new in format 12. No fix is possible, since an edit and a move can leave the same memory
- SX6: Older Go code is refused edits behind pointers if one struct gets the content that another had, which is new in format 12. No fix is possible, for the same reason
- SY4: An SDK of format 9 is blocked for a field that a newer SDK has passed on from a first input, unless its code has a higher version, which is new in format 12. It is the price of CY2's fix
- SY6: Older Python code that continues as new drops a first input's unknown fields within a set, a `RootModel` or a dict with times as keys. This is a part of GO6, and no fix was tried
- TS8: In TypeScript, a typo under `try` lets the `finally` block record its step, and mended code can then never continue the run. Two attempts at a fix failed
- ZX1\*: After a parallel step, a call is made for a lost job if the branch that popped it has already made a call for it. No fix is possible, since a branch that leaves its job on purpose has the same history
- ZX2\*: Older Go code is refused an edit that makes a struct equal to one with other unknown fields, which is new in format 12. No fix is possible, since an assignment leaves the same memory

## With a test that is expected to fail

`make open-bugs` shows these, and [the guarantees](../../docs/guarantees.md#known-issues) name the tests. A test shows only the first
sentence of its line.

- CB3\*: After a codec is turned on, the repeat of a start without an idempotency key is refused, unless it is an SDK's request of its own. That is refused too once the run has continued as new. The repeat of a write from before format 12 is also refused
- CR1\*: A process with lone replicas that is replaced while it is cut off acknowledges writes that are lost. That ends only if it is cut off alone from two or more running nodes, of which one is not drained. No fix is possible for other cuts, which look like the death of the rest
- DK1\*: In a cluster of three or more, a node's lone replicas wait while all other nodes are silent, which is new in format 12. It is the price of CR1's fix
- CY1\*: Go code with a version above 0 drops the unknown inner fields of a first input if one of them has no place in the next input. Before the raise it drops all unknown fields. No fix is possible, since a first input has no version, and a new field looks like a removed one
- EV1\*: On nearly full disks, messages that would make room still wait behind those of a partition that goes on sending data, which is new in format 12. One full partition's runs also come to fill a limit for all, which `make open-checks` shows
- KN1\*: A race's loser that has read a signal, and waits for another of that name, keeps the first, unlisted. No fix is possible, since a loop that collects a batch has the same history
- KN4\*: `stream consume` skips records for its group behind a filter. No fix is possible, since a filter that drops a line looks like one that loses it. On macOS it also does so into a pipe or a socket
- KN6\*: A last write whose headers have all rotted passes for one that was never made. No fix is known
- KN7\*: An unseen job still loses an attempt if its client closes during an outage. So it does if that dies with the answer. No fix is possible, since that looks like a client that the job has killed. A dead letter with an order key stays dead
- KN11\*: After a restore and a release, a run more than four starts below a released one can have new keys with no pause. So can a generation that ends later than the lost one, and a lost run that a client starts again
- KN16: In Go, a renamed field reads as zero. So does a misspelled one. No fix is possible, since sound newer code writes the same bytes
- KN18\*: If old disks have gone on unnoticed, a former leader that wakes can send a refused step again, which then applies
- KN24\*: After an outage, shown times are behind while one clock is slow and a third node is down. No fix is possible, since nothing says which clock is wrong
- KN26\*: Under a full limit, a parent that waits for a signal of its held child hangs. No fix is possible, since a wait names no sender
- KN27\*: Two quick kills quarantine a sound replica for up to five minutes. A quarantined directory, or four kills in one entry, need an operator
- KN28\*: Parallel signals of over 9 MiB in all block their run. In a full history, so does any step of a branch but a child's start or its wait
- KN29: A transaction on a busy key can lose without end to plain puts and adds. A slow one can lose to any rival. Two fixes were taken back
- KN30: A crowd of swapping steps on one key takes minutes
- KN35: After a lopsided split, one entry steps over all of the other half's runs
- KN36\*: A leader with lossy links keeps the lead while its machine is starved
- KN39: After a power cut, a sound partition can wait for another that has no majority. No fix is possible, since to go on could lose a write or repeat a step
- KN44\*: A revoked token works on a node that reaches nobody. It also works after a recovery none of whose nodes has the revocation. No fix is known
- KN45: A stolen operator's certificate is an admin for two years. A fix would be a new kind of revocation
- KN46: Tokens that a stolen admin token has made survive its revocation. A fix would be a new kind of revocation
- KN47: A payload codec accepts values that were never encoded. A strict mode would be a feature
- KN50\*: A limit does not count work from before it was set. After a recovery or a vouch, popped jobs can come on top, and so can work that got its room in the lost time
- KN51: A call can act after a cancel, a pause or a terminate has returned. No fix is possible but an order that waits for calls to end
- KN53: One wrong clock can hold up all messages between two partitions
- KN55\*: Priorities hold only within a partition. A node that freezes late in a long transfer holds up a backup for 30 s, and a branch's wait can lose its span
- LD4\*: A refused repeat can be followed by its first copy if the caller's hang-up never reaches the node. The node asks the kernel only on Linux
- OT4\*: Old disks do not wait for a partition that is down, which may know of a later leader, so a write can be lost unnoticed. No fix is possible, since nothing that answers differs from a plain power cut
- PR3\*: Under a full limit, a parent's time-out on its child may not strike if another branch has come to a sleep. So it is with a timed wait, a value, a child's start or a new branch, and with a call that a lost worker has left open
- OY3: Deleting only some values of 256 bytes or more may free no room until much more is written, so a full disk stays full
- PR4\*: Under a limit of one, a busy parent can work in the middle of a child that waits for another's signal. No fix is possible, as for KN26
- PR8\*: After a signal's `not_found`, another sender's first copy can apply late. After a `run_ended`, different senders' clocks are still compared
- PT19\*, TY9\*: A true repeat is refused if it has a nil slice for `[]`, or respells a lone float, a keyed request of over 256 KiB, or anything under a codec. No fix is possible for the first two, which may be other values
- ST 1: Once a client's waits fill a node's memory for clients, its own writes wait or time out. Its test passes now and then. This id is a lead's, and not the bug ST1
- TY3\*: Under a limit, a parent that must work before it stops a working child hangs with that child, which is new in format 12
- TY5\*: A compensation whose code has handled a failed step is still listed after a terminate. So it is for a race's loser, even if its run completes, under an older SDK's codec, and if the run's error may have been cut. The listing is new in format 12
- SX5\*: In older Go code, a struct that is assigned over another can inherit its unknown fields. No fix is possible, since an assignment looks like an edit. This is also what is left of GO2 and CL2
- TY7\*: Go refuses older code's put that changes two structs by value of one type, if their unknown fields differ, which is new in format 12. No fix is possible, as for SD3
- UP4\*: After a restore, a run that never continues as new has each of its jobs without a run id paused. No fix is possible, since nothing says which the lost history had
- WF2\*: With an SDK of format 9, a compensation in a branch that must wait to start a child takes its run from the worker, so a call beside it is cut short and made again with the same key

Python's and TypeScript's own tests have more.

- CB1\*: TypeScript rounds a long decimal that it copies to another key, a job or a result. A number there cannot carry its digits, and to refuse the read would block code that only computes ("a decimal that is copied elsewhere keeps its digits"). So does a pydantic model outside of a `Decimal`, also in a next input (`test_a_model_keeps_the_digits_of_a_float_in_a_next_input`)
- CN7\*: Python refuses a value with a lazy cache that only a method fills. To try the method could repeat an effect (`test_the_lazy_cache_of_a_method_is_not_data`)
- CX4\*: Python blocks a sound cleanup if only running its helper would show that it fails the run (`test_a_cleanup_may_fail_the_run_through_a_function_that_a_helper_looks_up`)
- GO6\*: Older Python or TypeScript code that continues as new drops the unknown fields of an inner object that it has copied. No fix is possible, since a copy looks like a new object. It also drops them if its type rewrites what it reads, and all before the raise. That goes only for fields of a first input (`test_an_unknown_field_of_a_copied_inner_object_is_passed_on`)
- PT5\*: On Python 3.11, a worker can lose leases to threads that the user's code starts. On any version it can to a thousand calls that compute at one instant (`test_pings_go_on_while_many_threads_compute`)
- PT15\*: A Python step is taken during a bug if an exit or an `except` might end the exception. No fix is possible, since that can depend on the step's own outcome (`test_no_step_is_taken_by_an_exit_that_only_might_end_a_bug`)
- SY5\*: If over 1,024 fields were passed on from a first input, older code is not blocked for a newer field with the name of one of them. So it can drop that as in GO6, which is new in format 12 (`test_many_passed_on_fields_do_not_hide_their_namesake`)
