# Deletions and erasures under test

An independent test of deletions read the views for sequences, and forced them on real processes.

| find | how it showed | what is done |
|---|---|---|
| A run that was being replaced was neither taken nor counted. | Two of five nodes were frozen, so steps stayed out in one partition. 60 runs were replaced and deleted by their tag. The action completed with 15 refused, and 31 were left. | Such a run has a row in `Replaced` until it ends. The action then gave 31 and 31. |
| A deletion's cost went by the replaced runs of others. | 200 runs took 136, 865 and 5,916 ms beside 2,000, 20,000 and 200,000 others. | `Replaced` indexes them by tag: 312, 120 and 91 ms. One run each, on shared cores. |
| With a fork deleted that had stood in for a child, a later follower got the child's "terminated". | The work had completed, and the follower was told of a failure. | It gets `not_found`. |
| The guide said to repeat erasures after a restore, and that a repeat never erases a later record. | Offsets are given out again. The repeat erased two of three records that were confirmed after the restore. | An erasure names its epoch, which the SDKs require, and is refused if it would reach a later one. To cut it short silently would leave records behind for a caller who forgot the epoch. |
| The guide said that a wait for a deleted run gets `not_found`, and that its signals' keys are forgotten. | A wait by the id alone waits for the next run. That run's update got the deleted run's answer, and a key that had got `run_ended` got it again. | Each is the rule for any id, so the guide is corrected. |
| No steps removed deleted bytes. | The guide advised a codec with a key for each customer, but a codec is told nothing of whose payload it has. A later backup had all 120 deleted values, and a restore of it kept 117. | `keelson backup rewrite` copies the live rows to new files. That backup and the cluster from it had none. |

## Choices

- The index costs a replacement one row for each tag. To build it only at a namespace's first deletion would spare those who never delete, but that
  deletion would still read all. The raise to format 13 indexes older rows by a chore, and until its end a deletion walks `PastRuns`.
- A rewrite makes a new Pebble store, since a compaction leaves dead values in blob files. To rewrite a replica in place would need no outage,
  but its log must be cut too, and a rebuilt peer copies the files of any other.

## What held

- 6,667 parents with children under a limit, half of them deleted again and again, beside erasures and a slow consumer group. Followers took rows.
  There were two splits, a frozen and a killed worker, a frozen node, and kills of one node and of all. Every kept result was there, and the counts were exact.
- A frozen worker's call kept its run from a deletion for 20 s. After the thaw it wrote nothing to the next run with the id.
- Three full disks of 300 MiB took a write 18 s after a deletion from TypeScript.
- Restores from an archive to instants before and after a deletion, a raise from format 12, and empty or misspelled conditions in each interface.

A second reader, a model, found no test that the deletions' commits had weakened. The twin uid, the loop over heirs, the driver's direct
delivery and the flush on a nearly full disk have tests that fail without them.

## Leads

- A deletion with several tags walks the replaced runs of the first, however common that is.
- The direct delivery of the TypeScript SDK has no test of its own.
- The payloads of signals that wait for a run which has not started can be deleted only once they are dead letters.
