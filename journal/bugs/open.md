# Open bugs

## With a check

`make open-checks` shows each of these on real processes.

- IF8: Each attempt of a Python call that hangs in a parallel branch leaves its run's history in the node, uncounted
- KN9: With default options, a call of over five minutes is begun again beside itself, and its success is dropped
- KN13: A child that was started before the raise pays after its canceled parent has refunded
- KN17: A change without a version can charge twice, or take a failed parent forward, and blocks neither run
- KN18: A step that was refused applies later, with no act of an operator's, once most of its site's disks are old copies
- KN19: In Go, a TTL that comes to 0 makes its key permanent
- KN21: Before the raise, setting one bound silently drops the others, and an older schedule keeps its wrong days afterwards
- LG3: A node whose disk is full cannot be drained if it has a partition's only replica, or if its peers are full too
- LG4: A node with many partitions that keeps to its memory under load takes about twice as much at every start
- OP3: With hundreds of partitions, `cluster status` and `cluster vouch --all` fail after a power cut
- OP7: With one replica, the drain of a node with a full disk waits for ever
- OP8: A leader that can open no connection keeps its lead, and runs with steps across partitions hang
- PT5: A Python worker whose calls compute on many threads loses its leases, and makes those calls again and again
- RC1: The repeat of a start is refused as "another input" if that input is a text such as "10045"
- ST2: While other clients follow many streams, a run with a large history never reaches its worker
- TS8: In TypeScript, a typo under `try` lets the `finally` block record its step, and mended code can then never continue the run
- ND3: A replaced process with lone replicas that wakes while its successor is down acknowledges writes that are lost
- TY4: A fork calls a signal that was given back a duplicate, and never gets it
- TY5: A compensation that succeeds through a fallback is listed as failed, which is new in format 10
- FW7: A refund overtakes the outbox of a detached child that its parent has waited for

`make open-bugs` shows these.

- KN27: Two quick kills quarantine a sound replica
- KN30: A crowd of swapping steps on one key takes minutes
- KN35: After a lopsided split, one entry steps over all of the other half's runs

## Fixed in part

The case that first showed each now holds. What is left has no test yet.

- CL2: Go leaves the unknown fields of a struct that is embedded at the top of a value there
- CR1: A replaced process with lone replicas acknowledges writes for a second after it wakes, or while it reaches no peer
- DV1: The fix lacks TypeScript, and transactions in Python and over HTTP
- GO2: A replaced struct that shares a value with the old one inherits its unknown fields
- GO26: The fix lacks TypeScript and errors under a codec
- IF2: A read-only transaction in Python may span routes
- KN1: A race's loser that has read one signal and waits for another keeps the first, unlisted
- KN6: A damaged manifest or last write of a node's log costs all its busy replicas
- KN7: A job that nobody has seen can still become a dead letter
- KN11: After a loss, some keys can be new with no pause
- KN22: A key can be read for half a second after its TTL, if its leader has slept
- KN26: A parent that waits for a signal of its held child hangs
- KN41: A starved TypeScript worker can lose leases
- LD4: A refused repeat of `TransactOnce` can be followed by its first copy
- ND2: A wiped node waits if its `--join` has a removed node under a name that leads to no address of the layout, which is new in format 10
- OT4: Old disks ask at most 16 further nodes about a later leader, and wait for no silent one
- PT10: A Python run that can never fit a node's memory is handed back for ever
- PT15: A Python step in a `with` block is taken during a bug
- PT19: Go's repeat of Python's bytes or empty input is refused
- RC3: A Python attempt is charged short stalls of its link
- SK2: A Go worker begins no new code while its scheduling lags by over 375 ms
- TY3: Under a limit, a child that stays busy does not hand its parent's room back, which is new in format 10
- TY7: Go refuses some edits of older code that lose nothing, which is new in format 10
- TY9: A keyed signal is refused if it is repeated in another spelling, which is new in format 10

## Without a test

CT2 and CT3 were seen only once.

- CB2: In Go, a job that `Pop` cannot open for want of the codec's key loses its attempts
- CB3: After a payload codec is turned on, the repeat of a start or a keyed write is refused
- CT2: After a restore, open pages of the console show lost steps and records
- CT3: After a recovery, the console says that partitions with one copy have every replica
- KN4: `stream consume` through a filter skips records for its group
- KN14: Continue-as-new drops compensations
- KN16: In Go, a misspelled or renamed field reads as zero
- KN23: A deposed leader's versions and fencing tokens may meet its successor's after a recovery
- KN24: Shown times can be far behind
- KN25: The cluster collapses when its state outgrows memory
- KN28: A fan-out with large results can block for good, depending on the order in which children end
- KN29: A slow transaction on a busy key never commits
- KN31: Logs have no bound for a node, and filled two real disks
- KN32: A node's memory is not shown to be bounded
- KN34: Innocent runs are paused for their workers' deaths
- KN36: A leader with lossy links keeps the lead
- KN37: A second `stream consume --limit` can hang for an hour
- KN39: After a power cut, sound groups can wait for an operator
- KN40: A very large partition may be impossible to rebuild
- KN42: One token can take the cluster down for all namespaces
- KN44: A revoked token can work again
- KN45: A stolen operator's certificate is an admin for two years
- KN46: Tokens that a stolen admin token has made survive its revocation
- KN47: A payload codec accepts values that were never encoded
- KN50: A limit is not always an upper bound
- KN51: A call can begin after a cancel, a pause or a terminate has returned
- KN52: Takeover within five seconds does not hold for Python
- KN53: One wrong clock can hold up all messages between two partitions
- KN54: One partition can disturb others on a shared link
- KN56: `cold.json` failed its audit, with 1,053,255 cases against "each job became exactly one booking"
