# The check from outside learns format 6

This check was made while format 6 was being written, at commits up to `d96bb834`. [The final check](#the-final-check) judges later code.
[The promises](../../verify/promises.md#added-with-format-9) from D121 on are new. R is the second recorder, which is not in this
repository. [The patch](recorder-format-6.patch) has the changes to its code, and applies with `patch -p1` in its folder.

## What was run

Six runs of `verify` and 16 rounds of R had 0.9 million successful requests. They shared six crowded cores, so the load was far
below the peak, and a round had fewer faults than usual.

| check | modes |
|---|---|
| `verify` | plain, secured, the rigged build with a clock an hour slow, vouches and traps, damaged disks, and all drills but `wave` |
| R | plain, hasty with a codec, ext4 with 30 power cuts, recoveries, TypeScript, deploys, and an upgrade from `3eb67e4f` under faults |

The last run in each mode had no complaint, but for the second upgrade, which had only the first one below.

## Complaints

| complaint | who was wrong | what changed |
|---|---|---|
| D2: puts failed as `invalid`. | The SDK. It had begun to refuse `WithTTL(0)`, which the last release documents as no expiry. | The SDK takes it again. R is unchanged. |
| D58: nobody had terminated a child. | R, which had the old rule. | A child may be terminated if it is not detached, and its parent was terminated, or did not complete and was reached by a termination itself. |
| D123 and 14c: a compensation began before a child's end. | The first draft of both checks. All cases in R were commits, whose code runs once before the partition takes the run from its worker. That attempt has no effect. | R judges a commit by the time of its record, and a call by its first attempt. `verify` has each compensation count on one key, and compares the counts. |
| D42: a job's attempts did not rise. | R. In all seven cases the worker was being stopped, and the job was given back. | The same attempt may come again only if its holder's ack failed as `unavailable` after that worker's SIGTERM. |
| D100: no backup succeeded. | The first draft of a new demand in R, which killed the command after 9 s as a fault does. It was still copying, and a median put then took 120 ms. | That backup gets 90 s, as in `verify`. |

## Other changes to judgments

- D57 in R: a parent's failure may cancel a child that it does not wait for. A detached child may never be canceled.
- D116 in R: a completed parent may lack the end of a child that it does not wait for. No row of a scope may be left.
- With an upgrade, R demands D123 only of runs that were started after the raise, and restores a backup from after it.
- 4j allows a missing run of a schedule only where its route was down for 50 s before or after. It used to allow one near any slow write.
- 4o takes a child of the new workflow to be in doubt if its founder is. 4d covers that workflow, and 10b includes 14a and 14c.
- D102 has no excuse for a child's new key. [The last check](verification-to-format-5.md) had allowed one, which hid a double charge.
  Both loads now start children after a number of steps that differs in a restored cluster, and R always has a backup to restore.

With nodes of `3eb67e4f`, R reports that double charge as D102, and 13 early compensations as D123. It catches all 26 lies that are
planted in its record, of which six are new.

## Rewordings of frozen promises

D56, D63 and D91 had been reworded in place. Each has its frozen words again, and the new rule has an id of its own.

| promise | verdict |
|---|---|
| D56, now D129 | A decided change. Drill 12a rightly demands a block, and refuses a failure. |
| D63, now D135 | Stronger than before. Drill 4z rightly demands a run for every second. |
| D91, now D136 | The wait is right, since two clocks cannot outvote each other, and the last release already had late timers there. But an exception mends no promise, so it is marked **(!)**. It is also wider than the rewording said: an outbox's write to such a key holds up all messages behind it. |

## What judges the new promises

| promises | judged by | not judged |
|---|---|---|
| D121 to D124 | 14a to 14c, R | forks, replaced parents, children of compensations, existing runs, `stop-waiting` |
| D125 | 10b, R | starts other than of children, and recoveries |
| D126, D128 | 15a, 15b, R | a hang with default options, a slow codec, TypeScript's time to finish |
| D129, D130, D132 | 15d, 15e, 15c | the warning, refused writes, TypeScript |
| D135 | 4j, 4z | over 100 missed times |
| D136 | 2j, if a reboot of all meets a wrong clock | No run here had both. |
| D141, D142 | R | the refusal of a raise |
| D127, D131, D133, D134, D137 to D140, D143, D144 | neither | These rest on the project's own tests. |

## A second reading of these judgments

| judgment | verdict |
|---|---|
| D58 | As strict as the rule allows. Each excuse leads up to a terminate that a client sent, through no detached child and no completed parent. |
| D57 | **Was too loose.** It excused a cancel at any time, if the parent's program ended in a failure. The child must now end after the parent's last forward step. That found [a bug](../bugs/a-deploy-undid-a-parents-failure.md) in its first round. |
| D116 | As strict, since the excuse covers only the new children that nobody waits for. But R counted no rows, and said nothing, if its last backup failed. That is now a complaint, and the backup gets 90 s like the other that must succeed, where it had 20. |
| D42 | **Was too loose.** It excused a job whose handler's context had not ended. It also counted a stop that cut a handler short at once in favour of D128. Workers now record that the context ended, and why. The excuse needs that record, and a stop that ends a context within 25 s breaks D128. A handler whose lease could not be extended during a stop may keep its attempt. |
| D123 | Right. The promise is about effects, a commit has the time of the partition that applied it, and B8 holds each to one effect. |
| 14c | **Was too loose.** It passed if the parent never compensated. A failed or canceled parent now must. Only R judges a child that completes because its cancel came too late. |
| D100's 90 s | Stricter than before, when no backup had to succeed. No promise names a time. |
| 4o | Right. A run inherits its starter's doubt. Only the new workflows have founders, and each run is still held at most once for a vouch. |
| 4j | Stricter: each missing run that the old check reported, the new one does too. It still excuses the edges of an outage of 50 to 100 s. |
| The stop of 1 s in chaos and `verify` | As strict. It is the last release's fixed time, so stops still cut calls short. R runs the default under faults. |

These runs followed, on crowded cores. R's faults were mostly deploys, kills and cuts. It catches all 29 planted lies.

| run | result |
|---|---|
| `make chaos` for 120 s, seed 533135, before the bug's fix | It passed, with 549,769 operations. No minority's refusal was tried. |
| `verify` for 50 s with `--extras families`, before the fix | It passed, with 47,093 successful requests, and judged 14c 155 times. |
| R, seed 71, before the fix | 68,287 successful requests, and the one complaint of D57. |
| R, seed 72, in TypeScript, before the fix | 15,382, and no complaint. |
| R, seed 71, after the fix | 51,508, and no complaint. The bug is rare, so its own test is the better evidence. |

## The final check

This check is of `ea991b41`, by a reader who wrote neither the product nor the checks. **No record contradicts a promise.** There was
no complaint and no failed job, and nothing was run twice. In all, 2,512,556 requests succeeded through 430 faults. That count
includes operations such as moves and backups, and kills of workers.

| run | seeds | successful requests | faults | result |
|---|---|--:|--:|---|
| `verify`, secured | 372800 | 84,956 | 52 | 75 rows held. |
| `verify`, with a clock an hour slow | 372801 | 158,858 | 73 | 83 rows held, with the drills `poison` and `lasting-disks`. |
| `verify`, vouches and traps | 372802 | 93,496 | 50 | 73 rows held. |
| `verify`, wiped, old and damaged disks | 372809 | 114,956 | 24 | 61 rows held. |
| `verify`, failing and full disks | 372811 | 182,339 | 34 | 58 rows held. It was added because no other run had drawn 6h's fault. |
| `verify`, the other 37 drills | 372810, 372812 | | | All held, and so did `wave` among them. |
| R, plain | 372803 | 22,005 | 26 | It held, and caught all 29 planted lies. |
| R, hasty with a codec | 372804 | 14,994 | 22 | It held. |
| R, ext4 | 372805 | 16,398 | 41 | It held through 15 real power cuts, nine of them of all nodes. |
| R, recoveries | 372806 | 29,667 | 24 | It held through two lost majorities. |
| R, TypeScript | 372807 | 13,792 | 17 | It held. |
| R, an upgrade from `3eb67e4f` | 372808 | 40,216 | 21 | It held, and the format was raised under faults. |
| `make chaos` for 120 s | 917105 | 1,740,879 | 46 | All 22 rows were kept, with 16 refusals by a minority. |

The reproductions of the 16 bugs that were known at `3eb67e4f`, PU1 to PU10 and PY1 to PY6, all show the right behaviour.

### What it did not judge

- Other tests shared the machine, whose load average passed 200 on 32 cores. So R's rounds were light, and nothing here is about the
  peak rate or several machines.
- The gaps in [the table above](#what-judges-the-new-promises) remain. D136 was not put to the test, since the run with a wrong clock
  drew no reboot of all. Its exception to D91 stands, as do the others in [the guarantees](../../docs/guarantees.md).
- 1b is the one row of `verify` that no run checked. Only R had real power cuts.
- Some evidence is thin. R judged D125 nine times, D128 71 times and D124 93 times, against 1,631 for D123. `verify` judged 14c 1,243 times.

### A review of the last changes to checks

None is looser than what it replaced.

| change | verdict | what it can still miss |
|---|---|---|
| D57 in R | Stricter, and right: it only adds a demand, where nothing but the parent's failure can have canceled the child. | It compares the child's end, and not its cancel, with the parent's steps. An early cancel passes if the child is slow to end. Rounds with recoveries skip it. |
| D42 and D128 in R | Stricter. The excuse needs all that it did before, and a record that the context ended. Both SDKs pass a stop's cause on to the handler, so the workers name it rightly. | A stop that ended a context early with another cause would count as a lost lease, and be excused. A job that was once dead need not have rising attempts, as before. |
| D116 in R | Stricter, since a failed backup is now a complaint. The 90 s loosen nothing, since the old limit only skipped the check. | R ignores a failure of `debug state`, and would then count no rows in silence. Here it counted rows in every round but that with recoveries, which skips them. |
| 14c, in `0e829229` | Stricter: all that failed before still fails. It is also sound, since both workflows register their compensation first. With the demand on failed parents taken out, the new forgery's test fails. | With the demand on canceled parents taken out, no test fails. That clause is right, but has no forgery. |
| The forgery "a canceled child does not compensate" | As strict. Its parent had to become terminated, since a failed one with no compensation is now itself a lie. With the demand on the child taken out, its test fails. | |
| `TestWaitsLeaveRoomForACallThatIsUnderWayBesideThem`, in `48fdf8c2` | Stricter. Each wait must now give its whole result, or be refused as `not_found` once the largest values can have filled the history. The call at the end is unchanged. | |
| The case `reads` of `TestEachCauseOfASlowEntryIsNamed`, in `bd08f8c4` | As strict. Only the keys are new for each try, so that a later try can still reach the disk. The delay, the 200 tries and the demand for both a count and a log line are the same. It fails if the node charges no time to reads. | |

After the check, `73355997` gave a seed of the simulator five minutes of CPU in place of five by the clock. By reading, that is as
strict about a seed that spins: the limit is a hard one, the kernel kills the process, and that fails the seed. With a core to itself
it ends no later than before. It is looser about a seed that blocks without using CPU, which still fails, but after 30 minutes in
place of five. A seed that is killed also prints no stacks, whereas the time-out printed them.
