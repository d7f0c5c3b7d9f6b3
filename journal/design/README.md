# Design decisions

## The log and its replicas

| entry | what was decided |
|---|---|
| [The Raft loop](consensus.md) | etcd's Raft library, driven by one loop with no goroutine or clock of its own, so that a simulator can run it. |
| [The log's files](log-files.md) | Our own log, in files that are written beforehand, with a manifest. That halves the time of a synced append. |
| [Snapshots](snapshots.md) | A follower pulls a checkpoint's files beside Raft, and installs them by the code of a restart. |
| [Log time](log-time.md) | Each entry carries two clocks: one that follows a majority, for timers, and one that never runs fast, for leases. Retention counts on a third, made from both. |
| [After a power cut](after-a-power-cut.md) | A laggard reports without applying its log, leads that pile up are spread within seconds, and full cores do not pass for slow links. |
| [Old and empty disks](old-disks.md) | A note in shared memory proves a disk current. Without it, a replica must hear from every peer before it votes. |
| [Scrubbing](scrubbing.md) | Each replica reads its files daily. One that finds damage serves on until its leader is known to be whole. |
| [Room for snapshots](room-for-snapshots.md) | No sound state is deleted for room. A damaged one makes way, and a replica that cannot mend moves to a spare node. |
| [Getting over a fault](recovery.md) | A follower catches up at a set pace, and clients leave a silent node about as soon as its peers do. |
| [Silent leaders](silent-leaders.md) | A busy node promises quick pings, and is given up on after 370 ms. Raft's time-out is unchanged. |
| [An entry that kills](quarantine.md) | A replica that has died twice on one entry stays closed. The layout then tells all replicas to refuse the one command, if none has ever applied it. |
| [Idle groups](idle-groups.md) | An idle group takes one tick a second. Stopping it altogether saved no more. |
| [Formats](formats.md) | One version number for entries, files and messages, which an operator raises. |

## The cluster

| entry | what was decided |
|---|---|
| [The clients' memory](client-memory.md) | Memory is reserved before it is read, and the heaviest clients are the ones that wait. |
| [Finding the leader](gateway.md) | Only a leader accepts a connection for its partition, so there are no redirects. The directory is one more partition. |
| [Joining and leaving](joining.md) | An empty node is known by its address, and only the directory can have a replica deleted. |
| [How a layout spreads](layouts.md) | By gossip. That costs more in total than having all watch the directory, but no node's cost grows with the cluster. |
| [Placement](placement.md) | One function of the layout and the statuses. It moves something only for a gain of 15% that has lasted a minute. |
| [Moves](moves.md) | A group brings itself to where the layout says, by joint consensus. |
| [Splits](splits.md) | Each replica forks its state in place at one entry, so nothing is copied. |
| [Warm splits](warm-splits.md) | The new half takes over what its parent knows of their files. |
| [Gray failures](gray-failures.md) | Calls take a tunnel through a third node where a link is cut, and a leader hands over when its replicas' own measurements show that another would do much better. |
| [Zones](zones.md) | Leaders are spread over zones unless some are preferred. A leader serves near workers first, keeps nothing back for them, and passes over one that has been late. |
| [Warm workers](warm-workers.md) | Leaders serve the worker first that has lately taken the most runs, as far as it asks for more. |
| [Many partitions](many-partitions.md) | Unused links send no pings, and workers share out the partitions without a list of who serves which. |
| [Idle workers](idle-workers.md) | A lease without runs is renewed twice a minute, so that its group can rest. |
| [10,000 nodes](ten-thousand-nodes.md) | Nothing: it lists, on paper, what would break first. |

## Keys, streams and queues

| entry | what was decided |
|---|---|
| [The views' storage](view-storage.md) | Rows stay in memory and reach Pebble in batches, for a tenth of the CPU of writing each one through. |
| [Applying a request once](duplicate-detection.md) | A reply is stored with its effects, in a session that needs no opening or closing. |
| [Busy keys](busy-keys.md) | Readers of a contended key take turns at the leader. Plain retry collapsed. |
| [Prefetching](prefetching.md) | A claim brings the keys that workers have learned its runs will read, each with a turn. Runs that meet on keys go to one worker at a time. |
| [Ready work](ready-work.md) | Jobs and runs wait in one kind of index, with priorities and fair turns among tenants. |
| [Narrow wake-ups](narrow-wake-ups.md) | A job wakes one consumer, and a write only its own watches. The simulator and the fuzzer demand that none is lost. |
| [Retention that glides](gliding-retention.md) | The retentions' clock trails by a second, and a trim's search is rehearsed off the loop. |
| [One queue over many partitions](pops-across-partitions.md) | A consumer waits for a count in each partition, and pops only where there are jobs. |
| [Abandoned pops](abandoned-pops.md) | A pop whose caller has gone is sent once more as abandoned, and the log gives back what it took. |
| [Limits across partitions](limits.md) | One slot counts for each limit, and gives a permit to each job or run. |

## Workflows

| entry | what was decided |
|---|---|
| [How a run is stored](workflow-journaling.md) | In one row, history included, until that passes 2 KiB. |
| [Steps across partitions](steps-across-partitions.md) | They go through both logs. Going straight to the data was faster, and kept the promises only without faults. |
| [Fencing](fencing.md) | One lease for each worker and partition, and one epoch for each claim. |
| [Timers](timers.md) | The log's stamps decide whether a signal or a timer wins, with no worker involved. |
| [The worker](worker.md) | A run leaves memory by ending its goroutine, and no new step starts until its whole history has matched. |
| [Runs that kill their workers](crashing-runs.md) | A lost lease blames nobody, and only a death in a short probation counts. Code that ignores its time-out is replaced by its watcher. |
| [Signals at a run's end, and ids that are used again](signals-and-ids.md) | What cannot be delivered is a dead letter of one queue. A signal starts at most one run, and a uid tells the runs of one id apart. |
| [Cycles of children](cycles-of-children.md) | When a run adopts one that exists, a search goes up through the followers, and fails one wait of any circle. |
| [Deploys](deploys.md) | A worker declares its code's version, and the log keeps a run on the path of a holder that it has lost. A run that code cannot continue is offered once to each other worker. |
| [Short waits](short-waits.md) | A run stays in memory through a wait of up to 250 ms. Staying longer saved nothing. |
| [Traces](traces.md) | A run stores its trace, and a replay makes no span again. |

## Clients

| entry | what was decided |
|---|---|
| [The wire](wire-protocol.md) | Our own batched frames on an upgraded HTTP connection, since gRPC-style calls and streams cost several times as much. |
| [Direct links](direct-links.md) | A client's link to a leader is an ordinary connection to its node, and only a shortcut. What that did to failover, and why calls no longer overtake each other. |
| [Calls and errors](client-api.md) | Why each request has a twin for transactions, failures have codes, and a codec lies below all types. "Not applied" only when it is sure. Also, what a first application taught us. |
| [The TypeScript SDK](typescript.md) | It speaks the same protocol as Go's, and refuses `Promise.all` over steps. |

## Running it

| entry | what was decided |
|---|---|
| [TLS and trust](trust.md) | A certificate's subject gives its role, and the files are read at each handshake. Also, what an attack found. |
| [Tokens](tokens.md) | They live in the layout, rights are a ladder, and the leader judges each call. |
| [Backups](backups.md) | All leaders pause for one round trip, which makes a backup one instant of the whole cluster. |
| [Two histories](two-histories.md) | A node believes only a layout that descends from its own, and a lone voter waits for every node that it has been told of. |
| [How the version leaps](version-leaps.md) | To the time in milliseconds, with a lead that rises at each recovery. |
| [A majority that is gone](lost-majority.md) | Recovery is one edit of the layout, made while the survivors run, and it says first what may be lost. |
| [Metrics, readiness and logs](monitoring.md) | Each part keeps plain numbers that a scrape reads. A node is ready once it has caught up. |
| [The console](console.md) | Static files on the public API. A search walks all runs, so that starting one pays for no index. |
| [Following our own instructions](deploying.md) | What changed when somebody set up four machines from the operations page alone. |

## Speed

In about the order of the work.

| entry | what was decided |
|---|---|
| [The benchmark](benchmark.md) | Everything is drawn from a seed, so that an audit can check every answer. Also, what that cannot see. |
| [The lab's network](lab-network.md) | The node that accepts a connection delays both directions, and learns from the socket who is at the other end. |
| [The baseline](baseline.md) | The first version that ran a booking, which could not carry the peak. |
| [Batching](batching.md) | A busy leader's entries are up to 3 ms apart: 14 to 27% less CPU, for 1.7 ms at the median. |
| [A budget for each entry](entry-budget.md) | The state counts rows and bytes. What an entry has no budget for goes into a later one, so no request can exhaust a replica. |
| [The cost of applying](apply-cost.md) | Start the garbage collector early, and reuse memory. Both aims were missed. |
| [Earlier figures](../runs/earlier-figures.md) | Every run from before the work on the peak. |
| [The commit cycle](commit-cycle.md) | Entries overlap, followers apply several at a time, and fewer threads are woken. |
| [A commit by any majority](any-majority.md) | A leader answers ahead of its own disk. Forks, changes of members and flushes still wait for it. |
| [A shorter interval](entry-interval.md) | Entries are about 1.5 ms apart at the peak, and further when they queue. It saves 3 ms for a tenth more CPU. |
| [Rows in memory](rows-in-memory.md) | Hash tables in place of sorted ones, and sleeping runs stay in a cache. |
| [Fewer rows](fewer-rows.md) | The numerous rows are the cheap ones, so they stay. The row cache keeps runs that sleep for long, and small tables drop their order. |
| [The cost of workers](client-cost.md) | Many small savings, which still miss the aim of 40 µs a step at the peak. |
| [Untuned workers](untuned-workers.md) | Steps come from a pool, and a booking allocates a third less. That saves 7% of the CPU; running runs as coroutines saved nothing. |
| [Headroom](headroom.md) | A busy Go worker gives its garbage up to 128 MiB of room. A shorter beat, and claims that open calls, lost. |
| [A faster TypeScript worker](typescript-speed.md) | Messages get compiled functions, a booking makes fewer promises, and maps stay young: 1.5 times the rate, with Go's round trips. |
| [Fewer commands](commands-per-booking.md) | A run's last call and its end are one command. It saves a commit, and no CPU that we could show. |
| [Backlogs and overload](backlogs.md) | A wave of timers is rationed, and clients take turns in a leader's queue. |
| [Waves of large runs](waves-of-large-runs.md) | The ration of deadlines also bounds the bytes that claims take of a wave. |
| [Pushing back on clients](pushing-back.md) | What a busy leader refuses waits in the client, in all three SDKs. |
| [Flows of deadlines, and retry budgets](flows.md) | One backlog delays no other's deadlines, and a dead service gets few retries. |
| [Full disks](full-disks.md) | Each piece of work bears some shortage of room, by default none. What is served in one is paced by the bytes that it writes. |
| [The cost of the disk](disk-cost.md) | Large values go to blob files, flushes are paced, and retention deletes runs without reading them. |
| [Heavy reads](heavy-reads.md) | A list gets 250 µs of the loop at a time. Why the p99 drifts over an hour is still open. |
| [Long runs](long-runs.md) | A leader says where a slow entry's time went. Compactions are spread out, and a busy heap is not given back. Reading ahead and short time slices lost. |
| [Reserving sooner](reserving-sooner.md) | A step's read and swap skip the gathering, and replaced rows' memory is reused: a millisecond at the median, and 2 to 3% of CPU. |

## Checking

| entry | what it tells |
|---|---|
| [Bugs](../bugs/bugs.md) | Each bug: how it was found, its cause, its fix and its test. |
| [Leads](../bugs/leads.md) | What was suspected from reading, and the verdict on each. |
| [The simulator](simulator.md) | The real node code in virtual time, where one seed decides everything; and the planted bugs that it must catch. |
| [A review of every changed test](review-of-changed-tests.md) | Most changes follow from a fix. The excuses after a vouch were too wide, and are now bounded. |
| [Tests that fail now and then](flaky-tests.md) | `make stress` crowds the suite. Most of what it finds is a wait for many syncs in a row, so those that need no order are made side by side. |
| [Chaos](chaos.md) | Real processes under random faults, judged by what clients sent and got back. |
| [The check from outside](verify.md) | A third checker, written from the documents alone. |
| [Field tests](field-tests.md) | Separate machines with real power cuts, 150 GB through one partition, and floods of bad clients. |

## Since format 5

| entry | what it is about |
|---|---|
| [a-newcomers-first-hour](a-newcomers-first-hour.md) | What stops a newcomer who has only the manual |
| [backups-of-format-1](backups-of-format-1.md) | Backups of format 1 |
| [changes-to-format-5](changes-to-format-5.md) | Every change between the releases of formats 1 and 5 |
| [children-end-with-their-parents](children-end-with-their-parents.md) | Children end with their parents, by a scope that the view keeps |
| [cold-workload](cold-workload.md) | Measuring state that is larger than memory, and comparing with an earlier commit |
| [generator](generator.md) | The benchmark's generator: its freeze, its lateness and its CPU |
| [manual](manual.md) | The manual: where each kind of fact lives |
| [The reference pages](reference-pages.md) | They keep what a reader acts on, and say it once. What commands share is printed once. |
| [Finer rules](finer-rules.md) | The cases and mechanisms that the manual no longer spells out. |
| [schedules-in-zones](schedules-in-zones.md) | Schedules in a time zone, and making up only the latest time |
| [cost-of-checkpoints-deletions-and-zones](cost-of-checkpoints-deletions-and-zones.md) | CPU time through each of the five interfaces, at two sizes |
| [missed-starts](missed-starts.md) | What a schedule does about the starts that it has missed |
| [platform-assumptions](platform-assumptions.md) | Where the code disagreed with its libraries and platforms |
| [review-of-tests-for-format-6](review-of-tests-for-format-6.md) | A review of the tests that changed with format 6 |
| [view-fuzzer](view-fuzzer.md) | The fuzzer of the views, and a job's row that stayed on the agenda |
| [review-of-children-histories-and-schedules](review-of-children-histories-and-schedules.md) | A second reading of format 6's children, keys, full histories, schedules and bounds |
| [defaults-from-reading](defaults-from-reading.md) | Defaults that were doubted from reading, each with its verdict |
| [review-of-stops-limits-and-pipes](review-of-stops-limits-and-pipes.md) | A second reading of slow calls, stops, parents under a limit, and pipes |
| [folders](folders.md) | Folders that show the design |
| [frozen-views](frozen-views.md) | How the frozen views meet the partition |
| [review-of-tests-for-full-histories](review-of-tests-for-full-histories.md) | A review of the tests that full histories and unknown fields have changed |
| [object-table](object-table.md) | The object table |
| [flat-commands](flat-commands.md) | Commands are decoded in one pass, into pools |
| [ci](ci.md) | CI in a third of the time |
| [lean-leader](lean-leader.md) | A leader spends less on each request |
| [transfers](transfers.md) | A snapshot is checked as it is sent |
| [python-sdk](python-sdk.md) | The Python SDK leaves the driver's work to a node |
| [session-cache](session-cache.md) | Sessions and their replies stay out of the store |
| [warming](warming.md) | The objects that commands name are prefetched together |
| [run-objects](run-objects.md) | Runs as objects |
| [deep-queues](deep-queues.md) | Draining a deep queue |
| [sequences](sequences.md) | Sequences |
| [segments](segments.md) | Segments |
| [beat](beat.md) | A budget for entries, and one clock for a node |
| [cheap-workers](cheap-workers.md) | Cheaper Go workers |
| [long-histories](long-histories.md) | Signals to a run with a long history, and its waits for children |
| [step-machine](step-machine.md) | A step as a state machine |
| [review-of-tests-for-the-views-engine](review-of-tests-for-the-views-engine.md) | Review of the tests that the views' engine changed |
| [review-of-the-thin-link-and-five-fixes](review-of-the-thin-link-and-five-fixes.md) | A second reading of the thin link, and of five fixes |
| [reading-ahead](reading-ahead.md) | Reading ahead |
| [rows](rows.md) | Followers take the leader's rows |
| [review-of-the-go-worker](review-of-the-go-worker.md) | A second reading of the Go worker |
| [review-of-the-nodes-threads](review-of-the-nodes-threads.md) | A second reading of the node's threads and the leader |
| [review-of-reading-ahead](review-of-reading-ahead.md) | A second reading of reading ahead, and of three changed checks |
| [segments-second-reading](segments-second-reading.md) | A second reading of segments, shared backups and transfers |
| [engine](engine.md) | The engine: what it gained, and how far the roofline is |
| [select-and-updates](select-and-updates.md) | Select, updates and races |
| [shedding](shedding.md) | Shedding the other half of a split |
| [crowds](crowds.md) | Crowds of workers, followers and clients |
| [self-dozing-leases](self-dozing-leases.md) | Leases that doze by themselves |
| [remote-workers](remote-workers.md) | A node runs the Go worker for a worker in another language |
| [overload](overload.md) | Working off an overload |
| [The collector's share](collector-share.md) | A node that would collect often lets more garbage gather, as far as its memory has room. |
| [A window of steps](window-of-steps.md) | A saturated leader finishes runs before it starts others. |
| [The window leaves out entries in flight](window-and-commits.md) | Slow commits cut a cold leader's rate. Where the time of `cold.json` goes. |
| [What bounds a burst](bursts.md) | The worker's line of code starved its oldest runs, and the window saw only a part of the steps under way. |
| [The plain cost of a step](cost-of-a-step.md) | Profiles of nodes, workers and the harness are flat, and small changes take 2 to 9% off. |
| [Where a burst's time goes](time-of-a-burst.md) | The machine is full, the tail is short, and the profile is flat. The backlog's goal is still missed. |
| [What limits a cluster that is behind](behind.md) | A near worker that looked late got no work for seconds. A backlog doubles the flushes, and its claims push out the rows that were read ahead. |
| [Catching up on cold state](catching-up.md) | The backlog waits in the clients, flushes are pressed, the cache gives way, and checkers take turns. |
| [shared-log](shared-log.md) | One log for a node |
| [search](search.md) | Tags, searches and bulk actions |
| [deleting](deleting.md) | Deleting runs, and erasing records |
| [one-link](one-link.md) | One link and one clock for a node's partitions |
| [review-of-shedding-and-search](review-of-shedding-and-search.md) | A second reading of shedding, turns, search and bulk actions |
| [review-of-the-shared-log](review-of-the-shared-log.md) | A review of the node's log |
| [bounded-backlogs-withdrawn](bounded-backlogs-withdrawn.md) | Bounded backlogs were built, and withdrawn |
| [race-stage](race-stage.md) | The race detector gets a process for each test |
| [review-of-leases-and-crowds](review-of-leases-and-crowds.md) | A second reading of dozing leases, parked claims and shared reads |
| [cold-at-full-size](cold-at-full-size.md) | Why `cold.json` collapsed at full size |
| [review-of-fault-tests-for-format-8](review-of-fault-tests-for-format-8.md) | A review of the fault tests that no other review covers |
| [review-of-tests-for-format-10](review-of-tests-for-format-10.md) | A review of the old tests that changed for format 10 |
| [review-of-tests-for-format-11](review-of-tests-for-format-11.md) | A review of the tests that changed for format 11 |
| [review-of-tests-for-format-12](review-of-tests-for-format-12.md) | A review of the tests that changed for format 12 |
| [buckets](buckets.md) | Backups in a bucket |
| [heads](heads.md) | Heads: a store that trusts no list |
| [archive](archive.md) | Marks and logs in a bucket, and their replay |
| [consume-into-a-pipe](consume-into-a-pipe.md) | A pipe is no acknowledgment |
| [format-13](format-13.md) | Format 13: gates that name their format, and no code for old SDKs |
| [one-replica-one-node](one-replica-one-node.md) | One replica means one node |
| [partly-read-values-in-typescript-and-python](partly-read-values-in-typescript-and-python.md) | Partly read values in TypeScript and Python |
| [reading-in-part](reading-in-part.md) | Values that are read in part |
| [writing-back](writing-back.md) | Write back only what the type preserves |
| [checkpoints](checkpoints.md) | A checkpoint names its attempt by the hold, the place and the failures, and a cancel can reach a call |
| [refusals-and-keys](refusals-and-keys.md) | A refusal binds its key, or says that it does not |
| [three-rules-for-steps](three-rules-for-steps.md) | Three rules in place of three guesses |
| [cold-instruments](cold-instruments.md) | Instruments for state that is larger than memory |
| [filter-of-ids](filter-of-ids.md) | A new id costs no read |
| [a-week-in-the-store](a-week-in-the-store.md) | Kept readers, a ring for small rows, and sizes that follow the data |
| [shelf](shelf.md) | Sleeping runs on a shelf |
| [cold-prototype](cold-prototype.md) | State that is larger than memory: what a prototype showed |
| [cheap-backlog](cheap-backlog.md) | A cheap backlog, for which the loop reads nothing |
| [rules-of-a-run](rules-of-a-run.md) | The rules of a run, and programs in the fuzzer |
| [order-of-the-speed-work](order-of-the-speed-work.md) | The order of the speed work, and what its first full test found |
| [paced-signals](paced-signals.md) | Signals wait while the runs that they have woken are far behind |
| [four-rules-for-runs](four-rules-for-runs.md) | Four rules for runs. |
| [keys-of-keyed-starts](keys-of-keyed-starts.md) | The keys of a start that is sent again. |
| [delay-causes-no-work](delay-causes-no-work.md) | A cluster that answers late is not sent more for it. |
| [crowded-nodes](crowded-nodes.md) | A node with many leaders slows its beat and narrows their windows |
| [giving-room-back](giving-room-back.md) | Giving room back. |
| [watches-share-their-reading](watches-share-their-reading.md) | Watches share their reading. |
| [memory-of-replicas](memory-of-replicas.md) | The memory of many replicas. |
| [ties](ties.md) | No side of a tie of digests is given up. |
