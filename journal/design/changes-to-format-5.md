# Every change between the releases of formats 1 and 5

This is the long list that the changelog had at `3eb67e4f`. The changelog now keeps only what users must know.

## Changed since format 1

These come from fixes for bugs. [The journal](../bugs/README.md) has each bug, and what its fix cost.

**Formats and the protocol**

- Folders, clusters and backups of formats 1 to 4 are refused, and left as they are. Commands and replies have new fields, so use an SDK from the same commit as the nodes.
- Undelivered messages are never deleted. A queue's `dropped` count, its metric and alert, `MaxUndelivered` and `MaxUndeliveredBytes` are gone.
- Streams have epochs. After a recovery that loses records, a group goes back by itself, and `Follow` fails as `truncated` with the offset to go on from.
- These are refused now, and were ignored or misread: a key condition that asks for nothing, an effect for a whole partition in a transaction, a pop that does not fit in its transaction,
  an unknown field over gRPC, a query string, an empty header of Keelson's, and an idempotency key on an operator's write.
- After a restore, a recovery or a vouch, a read from an offset is refused if it may skip records and does not name its epoch.
- A page of runs may end within a millisecond, and has a new kind of token. Over gRPC, a conflict leaves out a large current value. Some cursors of watches have changed.
- An epoch that a stream never had is refused, as are two different values of one header and an empty `--cursor`. The index in an answer leaps at a vouch.
- A client whose clock is in doubt asks for the cluster's time before its first write.
- Answers to reads of a stream have a provenance. A program that keeps an offset itself should keep that too, with the epoch. `keelson stream read` names both on standard error. Versions, tokens and job numbers jump at each election.
- A schedule's interval with a fraction of a second is refused. Time-outs are cut to 100 years, and times to the year 9999.

**Workflows and the SDKs**

- After a restore or a recovery, a run whose next call may get another call's key is paused. `keelson workflow release` resumes all such runs.
- A fork whose source may have begun an unrecorded call is paused before its first call.
- An outage, a wait for a turn and a closed client use up no attempt of a step. No call begins long after a cancel, pause or terminate, and one on a worker that is cut off is stopped.
- These block a run until other code arrives: a call whose result is too large, a codec that fails, a bug in a TypeScript step, an outbox that overwrites a key which its step has read, and code that hangs between steps.
- A run that comes from a job keeps the job's order key until it ends. Compensations have a reserve of their own in a history.
- A request's error no longer matches the cause of its context. `Run.Now` and `Job.PushedAt` are in UTC, and `Run.Now` waits while the nodes' clocks disagree.
- Go refuses a struct that embedding would store without some of its fields. A pop in a transaction whose lease was lost gives `lease_lost`.
- An attempt's clock stands still while the cluster holds up its requests, so in Go a step's deadline can move. A client that renews leases keeps a second connection for that.
- Results of parallel calls that overrun a history are kept apart. Such a run cannot be replayed offline, or forked past them. Code that would drop a field of a continued run's input blocks the run.
- Go refuses a value that it could not read back, and TypeScript an array with fields or an object with a field that an inherited `toJSON` overlooks. That blocks a run that stores such a value.
- TypeScript starts runs, handlers and steps one at a time, and lets the event loop turn between them. While it holds a lease it has a promise hook and an async hook, and during a long turn it renews from a worker thread. It warns if that thread cannot run.
- In TypeScript, an error whose details have no JSON blocks its run. Extensions, acks and a group's syncs have room of their own in both SDKs. A client leaves a node that stops in the middle of an answer after 3 s, and waits twice as long each time that happens again within a minute.
- Under a limit, a job that nobody pops for 5 s gives its room up to others, and asks again at a pop. After half a minute of that, the other jobs of its route or fairness key do so at once.
- A fairness key keeps its turns when many of its jobs are popped by route, or many of its runs are paused or terminated.
- `keelsontest` forgets runs after a day, as a cluster does, and starts a delayed job's run on time.
- Older Go code also leaves a continued run alone if its input has an unknown map or struct of zeros. A panic in `Transact` becomes an error if its reads get no verdict.
- A pop that does not wait, or whose wait is over, fails as `lease_lost` if two leases run out on their way. In TypeScript, the error of a pop that cannot decode its job has that `job`.
- A follower that begins at a time fails as `truncated` if retention overtakes it before its first record. An await without a uid takes one more round trip.
- An empty key is refused by `TransactOnce`, and by a signal in TypeScript. The command line refuses an empty `--route`, `--workflow`, `--order-key` and `--run-id`.

**Operations**

- `keelson workflow release` releases the runs of all partitions that answer, and then names the others and exits with 3.
- `keelson cluster refuse` reopens no replica until the nodes that answer have saved the refusal.
- A node that gives up a silent client lets a large answer that is on its way arrive, for up to two minutes.
- A panic in a replica ends its node. A replica with an unreadable sector is rebuilt.
- A restarted replica serves no stale reads until its group has had a leader. A rebooted one also waits for a peer whose disk has stalled.
- Nodes that were silent at a vouch or a forced refusal are rebuilt when they return. `refuse --force` needs a majority, and `vouch` for one node needs its address.
- While the directory is down, `recover` and `vouch` need an operator's certificate.
- A lease counts only time that a monotonic clock has seen, so after a power cut or a restore it runs for what was left of it.
- `cluster wait` also waits for groups to grow back after a recovery. The command line exits with 3 for any failure after a change, and reads numbers in base 10.
- A vouch counts as a loss, as a recovery does. One that gives up a change of the layout is reported as two histories, and so are two vouches that know nothing of each other.
- `workflow release` goes round all partitions twice, and also covers the runs that later come from the same loss. An heir that a later leader had overtaken drops its unconfirmed entries.
- Recoveries and vouches leap by the clock, so versions then have 15 digits or more.
- After a restore, a recovery or a vouch, a new leader's first write waits if elections have come faster than four in a second.
- A working majority readmits a rebooted replica, though another node is dead. A move gives up a new replica that has stalled. A node with a full disk can be drained, and keeps three small files in reserve for that.
- Removing a node revokes its certificate's key, so that machine needs a new one to join again, or to take part in a restore.
- `cluster wait` also fails for a group of two, and for a cut link between followers. Replicas return to their zones even while the balancer is off. A late copy of an operator's change of the layout does nothing.
- A follower asks for the lead if its leader takes no new connections. For that, each node connects to each node that it follows every 4 s, and one that leads connects to itself through a third. A learner that trails by up to 2.5 s gets its vote.
- Where all links between nodes are narrow, a large entry deposes one leader, and the next gets more time. A leader that no majority could replace stays. A large append is repeated to a follower only after half a second of answered heartbeats.
- A vouch is refused for a partition whose best copy a later leader is known to have overtaken. That needs `cluster recover`. To find out, a vouch waits up to 30 s for replicas that are still opening.
- An operator's command asks the next node if one cannot tell its outcome. `vouch --all` also covers the new half of a split that was under way.
- `cluster remove` waits while a group still counts on the node's vote, as after a vouch that gave up a move.
- A vouch or a recovery that may have been sent goes to no second node, so the operator repeats it. A disk that one vouch has given up does not count toward the next.
- A node's replicas share one budget for their write buffers, and take turns at large entries.
- The cluster's retentions count only while a partition can reach the directory. Old sessions, and streams with limits of their own, are cleaned up without it.
- A request without credentials may have 1 KiB. One that holds memory and makes no progress ends as `overloaded` when memory is short.

## What it has

**Data**

- Keys with watches, counters, streams with consumer groups, work queues, and transactions on one route.
- Limits on concurrency and rate for workflows, queues and keys of your choice, with fair shares.
- A pop whose caller has gone takes no job, and uses up no attempt. Leases have a longest length, and an admin can list and end those of jobs.
- A payload codec on the client, as for encryption, which covers all data and failures.

**Workflows**

- Durable workflows, whose steps commit their results and their writes in one entry.
- The keys that a run's first step reads come with the run, if they are named after it, so the read takes no round trip. Runs that want one key go to one worker at a time.
- No error, panic, time-out or refusal of a step or a transaction counts if it rests on a stale read. The function runs again instead.
- One workflow's wave of timers delays no other workflow and no queue. The retries of an outside call have a budget, so a dead service costs little, and an alert names its step.
- Steps that are put off, on a busy key or for lack of room, come back at a steady pace, so the end of a backlog does not sleep while its key is free.
- Versions of a workflow's code. A call keeps its idempotency key through a deploy, and old and new workers can run side by side.
- A run that meets a programming error is blocked, and goes on by itself when mended code arrives.
- A worker whose lease ends while a run's last call is being recorded still reports that call to its observer.
- Steps that are ahead of a message between partitions wait for it outside the log, so they do not slow down a relay that is behind.
- After a recovery that loses a partition's writes, no run that lives elsewhere has a step applied twice there, and one whose worker went on from a lost success is paused.
- A run whose code kills its workers is isolated and paused. A step that ignores its time-out is abandoned, and shows as failing.
- An accepted signal is read by exactly one run, or is listed in `keelson.undelivered`, as is a job whose run id is taken. Signal-with-start always reaches a run.
- A signal whose run is terminated in a worker's hands is listed as `in_doubt`. Runs that are each other's children get an error. No cancel before a continue-as-new loses its compensations.
- A start whose id is taken by a run with another input fails, unless it has a policy for that. Each run has a uid, by which requests can keep to it.

**Clients**

- A Go SDK with `keelsontest`, a TypeScript SDK, gRPC and JSON over HTTP, the `keelson` command, and a web console.
- A client opens direct links to the leaders that it uses, and falls back to its one connection. Told its zone, it prefers a node there, also for stale reads.
- In the Go SDK every request takes a context and a client, has a twin for transactions, and ends in an error.
- Failures are recognised by their codes, and keep their details, in both SDKs and between them.
- The SDKs refuse the mistakes that would give a wrong answer: using the client inside a transaction or between a workflow's steps, going on after a failed write,
  and storing a value that JSON would round or empty.
- A `null` is refused where it would count as nothing: in a request over HTTP, and in a Go field that cannot be nil. TypeScript can check stored values against a schema, with `checked`.
- The Go SDK uses the memory of steps and calls again, so a worker collects less often. It changes none of the runtime's settings.
- The TypeScript SDK has direct links, zones, prefetched keys and shared turns as Go's has, and its worker needs less CPU for a step.
- Go refuses a string in a JSON value that is not UTF-8, and a list that does not fit its fixed-size array, where `encoding/json` would change them.
  It also refuses a type with a map key or a `json` tag that only the second version of Go's JSON understands.
- A pop from a queue in several partitions gets its job even where a commit takes more than two seconds.
- A consumer group's position beyond its stream's end is refused in every protocol. `Queues/ListLeased` lists leased jobs.

**Operations**

- Clusters that grow, shrink, and split their partitions while they serve. A new half has a leader after at most four syncs in a row, and elections wait for slow disks.
- A write needs the disks of any majority, so a leader with a slow disk does not slow it down.
- Calls go through a third node where a link is cut. A leader whose disk or links are much worse than a follower's hands over. The status, the console and alerts name the disk or link.
- Leaders are spread over zones, or kept in those that `--leader-zones` names. Workers and consumers in a leader's zone get its work first.
- A busy partition makes entries more often while commits are quick, and less often when its loop or its machine fills up.
- TLS, mutual between nodes, and tokens with rights on a namespace.
- Prometheus metrics with alerts and a dashboard, health checks, structured logs, and OpenTelemetry traces.
- A leader says where the time of each slow entry went, in a metric by cause and in its log.
- Compactions are spread over time, and a busy node keeps the memory that it will need again.
- Each replica's status has the digest of its state, so that replicas can be compared from outside.
- The benchmark runs in three zones, can add delays to the network and to syncs, and has faults that make links slow, lossy or cut.
- Every replica scrubs its files daily, and is rebuilt from a whole peer if they are damaged. A node whose disk has failed is replaced like a silent one.
- After a power cut that leaves nodes dead, the status and an alert say what is awaited, and `keelson cluster vouch --all` goes on without them.
- Backup and restore, `keelson debug`, and recovery from a lost majority.
- Every log entry has a budget of work. A transaction that touches too much stored data is `too_large`, and work that fans out goes on in later entries.
- A replica whose log kills it is quarantined, until `keelson cluster refuse` or `reopen`.
- Clients reserve memory before a node reads their requests or encodes their replies, and the heaviest are the ones that wait.
- A node believes only a layout that descends from its own, and otherwise reports two histories and keeps its data.
- After a reboot, a group of one waits for every node that it knows of. A cluster of one node grows only by a node that its `--join` names.
