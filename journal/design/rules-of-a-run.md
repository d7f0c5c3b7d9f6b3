# The rules of a run, and programs in the fuzzer

**The problem.** A run's row had grown from 91 fields to 118, and its package had 7 assertions. What a held, paused or ended run may have was known only from the code.
Four bugs of format 12 (RD1 to RD4) were found by reading and from outside, and none by the fuzzer. In a prototype, 60 seeds never set 13 of the fields.

## The rules

`workflow/check*.go` has 84 rules, which `run.save` checks in builds for tests. Each names the fields that it is there for, and a test fails for a field that none names.

- **They look only at the row and the partition's head.** A read through the transaction counts as work, and work is in the log's results. Rules about several rows stay in the fuzzer.
- **They are about states, and not about transitions.** A transition would need a copy of the row at each load. That is the next step, if these prove too weak.
- **They cannot ask which format wrote a row.** A save leaves most of an old row as it is. So what only format 13 promises is checked by the fuzzer, in trials that have had no other.

The prototype had guessed 11 rules, and two were wrong. These were derived from the code instead, and all held in the tests of the views, the Go SDK and the simulator at once.
One failed under the fuzzer's programs, and was a [real bug](../bugs/a-compensation-that-was-let-go-needed-no-room.md).

Three untidy states are allowed, since nothing reads them wrongly: an ended run keeps `stands_aside`, a cancel leaves `wake_doubt`, and a fork of a half-full history is not `filling` until its next step.

## The programs

A worker that takes steps at random is owed nothing: it may compensate beside its own call, or change its path at will. So four seeds in ten run programs.
A run's input decides a tree of calls, commits, pops, waits, children, parallel steps, races and changes behind a version. The worker replays that against the history, opens its calls,
and undoes its work on a failure. An operator pauses, forks, cancels and terminates the runs that are in calls, and each family has a limit of one.

The checks go by what workers were told, and not by scopes. A call acts until its code returns, or for 13 s after its hold has ended, which is the longest that a released SDK takes.

| check | its bug | trials of 11 that find it in format 12 |
|---|---|---|
| a compensation overtakes a child's call | RD1 | 6 |
| it overtakes a call of a fork's source | RD3 | 4 |
| it overtakes the run's own | the 10 s of RD1 | 5 |
| an open call counts as begun, and its code never started | RD2 | 3 |
| a failed run's code is led onto another path | RD4 | 2 |

**What failed.** With programs drawn evenly, RD4 took 14 trials, and then 16. It needs a live child at the failure, an older version, a first compensation that home forgets, and a newer claim.
So the programs lean toward such shapes, and the operator forks and cancels at once after a pause. Each such change moved the other rates too.

**The fields.** The programs set most of them as they go. `overflow` takes one run with ten results of a megabyte, in one seed of a hundred. `starts_since_release` takes a release after a recovery.
`overtaken_requests` took a new fault, a recovery from a deposed leader's log. Only format 12 sets `awaits_room_back`, so its test demands that one.
Ten seeds set the rest, but a few only once, and any change to the views moves the dice. So the test goes on to seed 60 before it names a field.

**Not covered.** The fuzzer's worker is a model, so it says nothing of the SDKs' own timers, nor of what they do with a lost job. No compensation of a program has a race or a child.

**What the new seeds found besides.** [A lost signal](../bugs/a-stand-in-lost-its-own-signal.md), and [a wait without end](../bugs/a-child-that-replaced-its-parent-waited-for-itself.md).
Seed 1201 was the generator's fault: it opened an ordinary step at its site, and then called the attempt there a compensation, which no worker does.
In seed 1008 a recovered partition passed a limit's change on again, both copies came in one entry, and its review was inserted on the agenda twice. That broke an assertion of strict stores. Format 13 deletes the row first.
