# Past runs

| entry | what it is about |
|---|---|
| [benchmarks-to-format-5](benchmarks-to-format-5.md) | Benchmark runs up to the release of format 5 |
| [costs-to-format-5](costs-to-format-5.md) | What backups, limits, the console and floods cost, up to the release of format 5 |
| [earlier-figures](earlier-figures.md) | The figures before the work on the peak |
| [verification-of-format-6](verification-of-format-6.md) | The check from outside learns format 6 |
| [verification-to-format-5](verification-to-format-5.md) | Verification runs up to the release of format 5 |
| [sprint-at-format-6](sprint-at-format-6.md) | What the fixes of format 6 cost the booking |
| [verification-of-format-7](verification-of-format-7.md) | The check from outside learns format 7 |
| [bookings-at-format-7](bookings-at-format-7.md) | Bookings on the new engine |
| [one-link-review](one-link-review.md) | A second reading of the link between nodes |
| [overload-review](overload-review.md) | The tests that bounded backlogs and the new ration changed |
| [verification-of-format-8](verification-of-format-8.md) | The check from outside learns format 8 |
| [bookings-at-format-8](bookings-at-format-8.md) | Bookings with one log and one link for a node |
| [six-machines](six-machines.md) | Six machines |
| [the-target](the-target.md) | The target, on six machines |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes, on six machines |
| [following-the-manual](following-the-manual.md) | Following the manual as a newcomer |
| [workloads-at-format-8](workloads-at-format-8.md) | The long workloads at format 8 |
| [bookings-at-format-9](bookings-at-format-9.md) | Bookings at format 9 |
| [verification-of-format-9](verification-of-format-9.md) | The last check of format 9 |
| [checks-of-format-10](checks-of-format-10.md) | The known bugs' checks, and the first tests of their fixes |
| [costs-of-format-10](costs-of-format-10.md) | What the fixes of format 10 cost |
| [checks-of-format-11](checks-of-format-11.md) | The check of every promise, and the tests of the fixes for format 11 |
| [cold-left-to-drain](cold-left-to-drain.md) | `cold.json` at its full load, left to drain |
| [costs-of-format-11](costs-of-format-11.md) | What the fixes of format 11 cost |
| [checks-of-format-12](checks-of-format-12.md) | The check of every promise, and the tests of the fixes for format 12 |
| [costs-of-format-12](costs-of-format-12.md) | What the fixes of format 12 cost |
| [tests-replaced-for-format-13-barrier](tests-replaced-for-format-13-barrier.md) | The tests that the barrier's rules have replaced |
| [tests-replaced-for-format-13-branches](tests-replaced-for-format-13-branches.md) | Tests that the rules for signals, popped jobs and slow calls replaced |
| [tests-replaced-for-format-13-keys](tests-replaced-for-format-13-keys.md) | Tests replaced for format 13: keys, consumers, bounds and old SDKs |
| [tests-replaced-for-format-13-nodes](tests-replaced-for-format-13-nodes.md) | The tests that one replica on one node replaced |
| [tests-replaced-for-format-13-values](tests-replaced-for-format-13-values.md) | Tests replaced for format 13: values that are read in part |
| [tests-replaced-for-format-13-fixes](tests-replaced-for-format-13-fixes.md) | Tests replaced for format 13: the fixes of keys |
| [tests-replaced-for-format-13-refunds](tests-replaced-for-format-13-refunds.md) | Tests replaced for format 13: owed refunds and the console's actions |
| [mutants-in-format-13](mutants-in-format-13.md) | The planted bugs against format 13 |
| [tests-replaced-for-format-13-buckets](tests-replaced-for-format-13-buckets.md) | Tests replaced for format 13: backups |
| [tests-replaced-for-format-13-instruments](tests-replaced-for-format-13-instruments.md) | Tests that the instruments for cold state changed |
| [tests-replaced-for-format-13-last](tests-replaced-for-format-13-last.md) | Tests replaced for format 13: the last changes, and the audit of tenders |
| [checks-of-format-13](checks-of-format-13.md) | The checks of format 13's rules |
| [tests-replaced-for-format-13-fuzzer](tests-replaced-for-format-13-fuzzer.md) | The changes to the fuzzer and the simulator for format 13 |
| [promises-with-rows-and-shelf](promises-with-rows-and-shelf.md) | The promises, with followers' rows, the shelf and the archive |
| [peak-and-sleepers](peak-and-sleepers.md) | The peak and the sleepers, at full size |
| [peak-and-sleepers-first-runs](peak-and-sleepers-first-runs.md) | The same, while format 13 was being built |
| [stalls-of-failover](stalls-of-failover.md) | The stalls of `failover.json`, and half of a large frame |
| [fifty-million](fifty-million.md) | Fifty million sleepers, and twenty million ended runs |
| [promises-after-the-last-change](promises-after-the-last-change.md) | The promises, after the last change of format 13 |
| [promises-at-the-release-of-format-13](promises-at-the-release-of-format-13.md) | The promises, at the release of format 13, with [the recorder's patch](recorder-format-13.patch) |
| [hard-traffic](hard-traffic.md) | Traffic that the booking handles badly |
| [checks-at-the-release-of-format-13](checks-at-the-release-of-format-13.md) | Fresh seeds, known bugs, an upgrade under load and the saved data, at the release of format 13 |
| [costs-of-format-14](costs-of-format-14.md) | What the first fixes of format 14 cost. |
| [promises-before-format-14](promises-before-format-14.md) | The promises, before the fixes of format 14. |
| [tests-of-format-14](tests-of-format-14.md) | Independent tests of format 14's first fixes. |
| [behind-at-full-size](behind-at-full-size.md) | A cluster that is behind, at full size. |
| [promises-under-overload](promises-under-overload.md) | The record against the promises, under overload. |
| [checks-that-no-longer-run](checks-that-no-longer-run.md) | The fifteen older checks that no longer run or hold. |
| [tests-read-again](tests-read-again.md) | Changed tests that nobody else had read, and tests that were missing or failed now and then. |
| [checks-that-no-longer-run](checks-that-no-longer-run.md) | The tests for the fifteen older checks. |
| [older-leads](older-leads.md) | The state of five older leads. |
| [checks-at-the-release-of-format-14](checks-at-the-release-of-format-14.md) | The checks at the release of format 14. |
| [promises-after-the-fixes-of-format-14](promises-after-the-fixes-of-format-14.md) | The record against the promises, at `f6d546be` (format 14). |
| [promises-at-the-release-of-format-14](promises-at-the-release-of-format-14.md) | The last records against the promises of format 14. |
