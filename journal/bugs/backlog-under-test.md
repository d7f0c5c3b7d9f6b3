# The cheap backlog under test

An independent test of [lone signals, tickets and reading ahead](../design/cheap-backlog.md), on real processes. **It found no loss and no wrong answer**, and one waste: a fetch for
each payload that was a little under 512 bytes, which is mended.

Thousands of ids each got one to seven signals of up to 900 bytes, half with keys, before any worker ran. Their runs came from jobs with priorities, fairness keys and delays, or from starts.
They continued as new, raced for the signals, slept, took an update, were replaced, forked, canceled or terminated, or never started. The nodes' tables were kept out of the page cache.
Nodes and a worker were killed, and the partition was split. One run began at `c0b31c01` and was raised, and one went through a backup and a restore.
Each signal had to be read once, whole and in order, or be listed once, and each repeat of a key had to be a duplicate.

A run whose first compensation panics was terminated after a pause, a resume or both, and a restart of each node. All three were listed as in doubt, and a run without a bug was not.

Six seeds of the simulator with tight limits, 90 s of chaos, and the store's tests of fetches and excerpts under the race detector passed.

## Changed tests

Judged by a second reader, a model.

| test | verdict |
|---|---|
| `backlog_test.go`: "no job is fetched" had become "no more than were flushed" | Weaker, since it let 1% of the jobs be fetched from memory. **Restored:** none is fetched unless a flush comes between its push and its claim. It fails without the rule. |
| `lookout_test.go`, `queue_test.go`, `route_test.go` | New arguments only. |
| The fuzzer's `progress_test.go` and `fields_test.go` | As strict, and stricter. |

## Leads, read and not tried

- Each keyed signal has a row of bound keys fetched, and its entry waits for that, even where the table is empty. It reads no disk.
- A run that a bug blocked under format 12 does not remember it until a worker has tried it again under 13. If it is paused or resumed before that, and then terminated, it is not listed.
- Lists read their runs on the loop. The benchmark's audit makes 300,000 such reads.
