# Open bugs

Independent tests showed each of these on real processes. Those with CT were seen only once.

- BU1: A restored run continues as new one turn later, so it charges again under a new key, and later calls get each other's keys
- BU11: The last release's TypeScript SDK throws a `TypeError` when it reads the history of a run with a race
- BU2: After a restore, a call that the lost history made fails as "not made", so a popped job is charged twice and never refunded
- BU4: An operator who forks a run in doubt and then releases "all the others" has both the fork and its source go on
- BU5: An operator's pause of a run in doubt is accepted and forgotten, so the release resumes that run
- BU6: A release reports success, but leaves runs paused for good if they had a step out in another partition
- BU7: Until the raise, `ShouldContinueAsNew` stays false in a loop that waits, so a program that follows the changelog has its runs fail
- BU8: A child that is started again after a restore charges under a new key if its parent has continued as new one round sooner
- BU9: After the raise, lists and counts by workflow or status leave out every run of a quiet partition
- CO3: During a short outage, another cluster at a former node's address closes every client for good
- CO6: While the first of two name servers is down, no client can connect or reconnect
- DV1: Setting a limit on a queue with a backlog fails every run that pops from it in a step
- DV2: Under a limit, a steady flow of jobs that nobody pops starves the consumer of another route without end
- DV3: Under a limit, a pause of the consumers for five seconds hands all the room to jobs of the lowest priority
- DV4: Limiting a key with a large backlog shuts out all writes of its consumer, so jobs of other queues lose their leases
- DV5: After a power cut, most members of a consumer group of over 128 end for good with `too_large`
- GO1: A race whose loser has a child lets a refund overtake another branch's call, so the charge stays
- GO10: After a deploy, `VersionAtLeast` is false at a point that no older worker can have reached
- GO11: A job and a start with the same text as their input count as different if that text is a number
- GO12: A handler that was paused for less than its lease works on for seconds beside the job's next holder
- GO14: A request that cannot decode what it reads says neither "not applied" nor "outcome unknown", even if it has applied
- GO15: A worker that was briefly paused while idle begins a call seconds after a terminate has returned
- GO16: If a worker is cut off during a call, a cancel's refund overtakes that call, so the charge stays
- GO17: One partition that is down takes all of a worker's slots, and so stops the calls of every sound partition
- GO18: A call's wait for two busy keys counts toward its time-out, and fails its run
- GO19: Steps that read a partition which is down fill the worker, so every other workflow waits up to half a minute
- GO20: A loop that pops jobs fills its history and is blocked, before `ShouldContinueAsNew` ever turns true
- GO21: `Replay` sometimes passes code that cannot read a branch's last result, and that would block the run
- GO22: A time-out of `net/http` is a `context.DeadlineExceeded` inside its step, and is none after it
- GO23: `ShouldContinueAsNew` changes its answer at a replay, so unchanged code blocks its run for good in the middle of a refund
- GO26: A call that kills its worker only after its time-out is never caught, and kills workers without end
- GO28: A run that has failed and canceled its children goes forward again under unchanged code, and completes
- GO3: A run's first call is made for a popped job that another consumer has already acked
- GO6: After a rollback, older code erases a field of a run's first input when it continues as new
- GO7: A slow payload codec makes a call that has succeeded fail with a time-out
- GO8: A misuse of the SDK fails the run for good in a compensation, and cannot be mended in a `Parallel`
- GO9: A call whose code has run fails with `ErrRefused`, which says that it has not
- IF1: Two small transactions on a thin link crash the node, with any token that can write
- IF2: A Python transaction that only reads, and reads over 32 MiB, succeeds with values that never stood together
- IF3: Idle Python workers take over ten times the node's memory for clients, and none is refused
- IF4: A leader that has confirmed a revocation applies the token's later writes, when a node that was cut off returns
- IF5: Short polls over HTTP leave their waits behind for 30 s, until the waits of all namespaces fail on that node
- IF6: Small HTTP requests that repeat a large pop take a node far past its memory
- IF7: Three guards against a repeat are dropped without a word, so the repeat applies
- IF8: Each attempt of a Python call that hangs in a parallel branch leaves its run's history in the node, uncounted
- IF9: A stop of a bulk action with too long an id is reported as unavailable, with an unknown outcome
- KN11: After a restore, a job without a run id and a child of a run from before the raise charge again under new keys
- KN13: A child that was started before the raise pays after its canceled parent has refunded
- KN15: A run charges for a job that another consumer has meanwhile popped and acked
- KN17: A change without a version can charge twice, or take a failed parent forward, and blocks neither run
- KN18: A step that was refused applies later, with no act of an operator's, once most of its site's disks are old copies
- KN19: In Go, a TTL that comes to 0 makes its key permanent
- KN20: A worker with the SDK of format 1 is let in, and its replay gives recorded results as empty
- KN21: Before the raise, setting one bound silently drops the others, and an older schedule keeps its wrong days afterwards
- KN6: One wrong bit in one partition's write, near the end of a node's log, stops all of that node's busy replicas
- KN7: In TypeScript, a job that arrives while another handler blocks becomes a dead letter that no handler has seen
- KN9: With default options, a call of over five minutes is begun again beside itself, and its success is dropped
- KN91: An await that began before its run gives the result of a later run with that id
- LD1: In Python, a return type that is imported only for type checkers sends a run down its failure path, with no call made
- LD10: A run whose branches fail with over 64 different codes ends with none of its codes or messages
- LD11: The fork of a canceled run with a race repeats an unrecorded call under a new key, and is not paused
- LD12: A termination never reaches the grandchildren if the child has just failed and its last step's outcome is on its way
- LD13: A partition keeps settings that a vouch has given up, deletes new records by them, and does not leap at a restore
- LD14: A run that is paused over its keys hides that a step has already applied, so the release applies it twice
- LD17: In Python, a text of 1,200 opening brackets cannot be a step's result, and blocks its run after the call was made
- LD18: Code that cannot read one branch's recorded result still commits new steps in another branch
- LD2: With a payload codec, a put through a step's outbox sends its `if_value` to the node in the clear
- LD3: A client that lacks a codec's key gets a run's failure as ciphertext, and no `ErrCodec`
- LD4: A signal or an update whose repeat was answered "not applied" applies afterwards, from its first copy
- LD5: A restore makes versions longer, so a loop continues as new sooner and charges invoices under each other's keys
- LD6: A cancel ends the pause of a run whose keys are in doubt, so its refund goes out under another request's key
- LD8: In plain JavaScript, a misspelled `ifVersion` or `idempotencyKey` is dropped, and the write applies without it
- LG3: A node whose disk is full cannot be drained if it has a partition's only replica, or if its peers are full too
- LG4: A node with many partitions that keeps to its memory under load takes about twice as much at every start
- OP1: A drain puts two replicas of a partition into one zone if another node of its zone restarts meanwhile
- OP3: With hundreds of partitions, `cluster status` and `cluster vouch --all` fail after a power cut
- OP6: A node that is being drained says `/readyz` though its voters are gone, so a rolling restart stops their partitions
- OP7: With one replica, the drain of a node with a full disk waits for ever
- OP8: A leader that can open no connection keeps its lead, and runs with steps across partitions hang
- OP9: With one replica, no detour is ever tried, so one cut link makes runs hang
- PT1: In Python, a call that is a lambda around an async function begins after another worker has recorded its step
- PT10: A run that awaits 250 children with results of 100 KB never ends on a Python worker, and cannot be canceled
- PT11: In Python, a typo within a step's `TaskGroup` fails the run for good, where it should block it
- PT12: In Python, one signal that its dataclass refuses with an `assert` blocks the run, and is not set aside
- PT13: In Python, a call whose own subtask blocks past the time-out is made again without end, whatever `max_attempts` says
- PT14: A Python consumer never stops, and its client never closes, while a handler waits in `from_thread`
- PT15: In Python, a typo under `try` lets the `finally` block record its step, and mended code can then never continue the run
- PT16: Python stores a dataclass without an attribute that has a default in its class, and reports no error
- PT17: In Python, a second `close` of a client that is closing fails the steps and jobs that are still finishing
- PT18: A Python client's first write after ten idle minutes fails at once as `too_old`, if its node was restarted meanwhile
- PT19: Python's repeat of a write from Go is refused as another request, if a text in it has an ampersand
- PT2: In Python, a wait until `datetime.max` fails its run at once, and the run is compensated
- PT20: After a `fork`, a Python client acknowledges writes that never apply, and raises no error
- PT21: Before the raise, a Python call that uses a feature of format 9 fails its run for good
- PT22: Runs with nested branches hang in a healthy Python worker, show no failure, and cannot be canceled
- PT23: Each silence doubles a Python worker's patience for good, so the call of a terminated run goes on for over 30 s
- PT24: A Python commit that waits for one partition can cost its worker all leases, until the run is paused as a crasher
- PT25: A Python worker with a backlog of 200 runs that each compute for 50 ms hands them all back for ever, and takes no step
- PT26: On a small node, a Python member with 1,000 streams keeps losing its lease, and handles the same records again and again
- PT27: On a small node, a Python client that asks for many large values at once all but stands still
- PT28: After a restart, a Python worker replays a step's `Charged` as a `Declined`, because another function names that union in another order
- PT29: While some partitions are down, a healthy node keeps dropping its Python worker, so long calls in the other partitions never finish
- PT3: A Python worker that lacks a codec's key gives the workflow ciphertext as a failure's message, and the run stores it
- PT30: Python refuses a pydantic model whose time lies in the hour that the end of summer time repeats
- PT31: A Python workflow that makes a list of steps and awaits them in turn cannot be canceled
- PT4: In Python, a call that blocks the event loop makes its run's other branches fail, or is itself made twice
- PT5: A Python worker whose calls compute on many threads loses its leases, and makes those calls again and again
- PT6: A busy Python watch fails as `truncated` though it is only a second behind
- PT7: In Python, a transaction erases a field that its type lacks, if the guard against that meets an error
- PT8: A Python program that cancels its tasks during `from_thread` fails the run, and makes the job a dead letter
- PT9: A Python workflow with a bare `except` in a loop hangs its whole worker as soon as the run waits
- RC1: The repeat of a start is refused as "another input" if that input is a text such as "10045"
- RC2: A stale read misses the writes of a run that the same client has just counted as completed
- RC3: A short pause of a Python worker's node uses up its steps' time-outs, and fails their runs
- RC4: In Python, a pop from an empty queue fails as `lease_lost` if its connection breaks twice
- RC5: In Python, a new write fails as `too_old` with an unknown outcome after ten minutes of computing
- RC6: After an outage, a Go write stops retrying and sleeps until its deadline, though the cluster is long back
- ST1: A Go worker with a backlog of calls that compute loses its leases again and again, and records none of their results
- ST2: While other clients follow many streams, a run with a large history never reaches its worker
- TS1: A refund that fails in a race within a race is dropped without a word, and the run completes
- TS10: `checkHistory` always passes code that fails after a branch's last recorded step
- TS11: A TypeScript step that computes for under a second loses its lease and is made twice, if its run was claimed during another block
- TS12: In TypeScript, a misuse that the SDK finds only when it sends a step fails the run for good, where it should block it
- TS13: TypeScript stores an object without its private fields if it also has a public one, though the type says that they come back
- TS2: In TypeScript, a step that blocks the event loop makes other runs' successful calls fail, or be made twice
- TS3: In TypeScript, a call that computes past its time-out is made again without end, whatever `maxAttempts` says
- TS4: An orderly stop of a TypeScript consumer drops the acks of handlers that have succeeded, if other handlers compute
- TS5: A TypeScript group member whose handler blocks for three seconds never reconnects, and keeps all of its leases
- TS6: A TypeScript worker whose logger writes to Keelson blocks the runs that it warns about
- TS7: In TypeScript, a swap of the value that `get` has just given conflicts for ever if the key has a schema
- TS8: In TypeScript, a typo under `try` lets the `finally` block record its step, and mended code can then never continue the run
- TS9: A TypeScript worker begins a call over a second after a terminate has returned, if another step has been computing
- US1: The booking example keeps the money of a booking that is canceled while its charge is being retried
- US10: The Python agent example gives a person's approval to a random one of its refunds
- US11: The guide's transfer in two steps destroys money if the payer is paid meanwhile
- US12: After a recovery, the guide's recipe for handling records exactly once silently skips payments that have survived
- US13: The guide's shopping cart loses the cart that was checked out if the customer clicks again
- US2: A Python step that calls `sys.exit` stops every worker that takes its run, without end
- US3: In TypeScript, a handler that is a generator has all jobs acked and all records passed without running
- US4: In TypeScript, a bulk action ignores a condition that is `null`, and terminates every other customer's runs too
- US5: Jobs of different namespaces get the same ids, so the guide's idempotency key drops payments
- US6: A run that panics in one branch never counts as stuck while another branch takes steps, so no alert fires
- US7: A Go handler that ends its goroutine takes a place from its consumer for good, and 16 of them stall it silently
- US8: A Go handler that returns a nil pointer as its error kills the consumer's process, and makes sound jobs dead letters
- US9: A Python program that consumes undelivered messages is not told what they were
- WF1: A run that is canceled inside a race compensates before its canceled children have ended
- WF10: Forking a paused child fails its parent, if the parent's start had used an existing run
- WF11: A parent that selects on its child with a short time-out never makes room for it under a limit
- WF12: In three cases a parent does not see that a descendant needs its room, and both wait for ever
- WF13: A parent's signal to the child that it has just started fails as "no such run" while others are terminated
- WF14: A race returns while its loser's child is still at work, unless that loser has a compensation
- WF16: Steps that fail use up a full history's reserve, so a cancel can never compensate the run
- WF17: The repeat of a claim hands over a run that has since been paused, and its call is made
- WF18: A run whose compensations have already undone its child can be forked after that child's start
- WF19: A parent's refund overtakes the payment that its ended child has sent through an outbox
- WF2: A race's loser takes the whole run from its worker, so a cancel drops another branch's successful call
- WF3: The repeat of an answered update is called "not applied" once its run's retention is over
- WF4: A child's small result becomes an error in a full history, so a sound parent fails and compensates
- WF5: A run that a signal starts survives an acknowledged terminate, if the run before it has a step out
- WF6: Searches and bulk actions miss a started run while the run that it replaces has a step out
- WF7: Adding a concurrency to a limit on the rate deadlocks parents with their own children
- WF8: One run that uses a shared child 64 times counts as 64 runs, and fails every further wait for it
- WF9: A bulk action treats one run in every partition at once, whatever its rate
- CB1: In TypeScript and Python, a transaction silently rounds a decimal number in a field that it never touched
- CB10: In Python, one passing error of the payload codec drops a failure's details, and the run completes on the wrong path
- CB2: A job that `pop` cannot open for want of the codec's key loses its attempts, and becomes a dead letter
- CB3: After a payload codec is turned on, the repeat of a start or a keyed write is refused as another request
- CB4: With a payload codec, Python's repeat of a counter's delete from Go or TypeScript is refused as another request
- CB5: On Python 3.14, a step whose parameter has a type that is imported only for type checkers is never run
- CB6: With `from __future__ import annotations`, Python invents a TypedDict's absent keys, or blocks the run after its call
- CB7: In plain JavaScript, `transactOnce` takes all objects for one key and drops their transactions
- CB8: `stream consume` fails at the first record that went through a payload codec
- CB9: With Python's eager tasks, a worker keeps every step that never waits in memory, without bound
- CT1: The console shows an earlier run's result on the page of the run that replaced it
- CT2: After a restore, open pages of the console show lost steps and records in place of the real ones
- CT3: After a recovery, the console says that all partitions have every replica, though each has one copy
- CT5: The console calls a repeat of "Discard all" safe, and it deletes a dead letter that nobody has seen
- LD16: After a restore of a backup of format 5, an `@every` schedule charges past periods again under new keys, with no pause (partly fixed)
