# A second reading of the thin link, and of five fixes

## Changed tests

| test | verdict |
|---|---|
| `TestARunThatMeetsALimitIsCompensated` | As strict. It has the same 20 results of the largest size, the same error and compensation, and now also sees all children complete. The other order is covered by the tests of full histories. |
| "a program may read its records after the exit" (a test until format 13) | Stricter, since no lease can run out to free the stream. |

Only two other conformance tests fill a history, in `children_test.go` and `full_history_test.go`. Both see each wait open before its result is sent, so neither races the rule.

## The thin link

No fault was found in it.

- A real node answered about 180,000 random requests of every kind, with extreme numbers and spoiled cursors. It neither crashed nor left one unanswered.
- A node with `--memory 1GiB` peaked at 305 MiB. It had in turn 300 half-sent frames of 4 MiB, 100 links that left values of 1 MB unread, 100 with 3,000 waits each, 100 that left refusals unread, and 3,000 idle links. Another client's slowest write took 0.42 s.
- Python works through the one new node of a cluster of format 5, which is now a test.

Rights for each kind of request, and values that would not read back, were judged by reading and by the tests that they have.

## The fixes

Faults were found in three, and their files have them: [popped jobs](../bugs/a-call-for-a-job-that-the-run-has-lost.md),
[rivals further below](../bugs/a-wait-for-a-rival-through-other-runs.md) and [the pipe](../bugs/a-pipe-that-is-never-read.md).
Giving way on busy keys and the zeros of a continued input were only read, as were forks, splits and recoveries for rivals.

One use of the pipe is worse than with format 5. A program that waits for a second `consume` of a group before it reads the first one's lines now waits for an hour, and gets those lines again.
