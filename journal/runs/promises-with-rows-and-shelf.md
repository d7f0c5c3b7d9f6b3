# The promises, with followers' rows, the shelf and the archive

A model that wrote none of those features recorded what clients and workers sent and got under faults, and held the record to the promises. It used the outside
recorder of format 12, brought up to format 13. Everything shared four cores of a machine with a load of 90 to 300, so nothing here is a time.

**No write was lost, and no answer was wrong.** It found one delay, [a wait that passed down a busy id](../bugs/a-wait-that-passed-down-a-busy-id.md), and mended it in `4c77d82e`.
Nobody else has read that fix, or the replaced rules below.

## The rounds

| seed | commit | rows | also | faults | requests that succeeded | verdict |
|---|---|---|---|---|---|---|
| 7101 | `ab47643f` | always | shelf, archive | 24 | 22,751 | held |
| 7102 | `ab47643f` | auto | upgrade, archive | 32 | 31,162 | held, once (a) was corrected |
| 7103 | `ab47643f` | auto | shelf, power cuts | 14 | 10,061 | held |
| 7104 | `ab47643f` | always | shelf, upgrade | 34 | 24,067 | held |
| 7105 | `ab47643f` | always | shelf, archive, power cuts, TLS, TypeScript | 29 | 14,587 | held; its metrics were not read |
| 7106 | `ab47643f` | mixed | terminates | 21 | 22,015 | held |
| 7107 | `7924413d` | auto | shelf, archive, terminates, Python | 34 | 28,364 | held |
| 7108 | `7924413d` | always | shelf, archive, terminates, upgrade | 23 | 24,710 | held, once (b) was corrected |
| 7109 | `7924413d` | auto | shelf, archive, terminates, ext4 | 36 | 22,681 | held, once (b) was corrected again |
| 7110 | `da4cc046` | always | shelf, archive, terminates | 22 | 36,234 | held |

No round was repeated. The last checker judged all ten records again. They have 29,334 runs, and followers took 16,708 stretches, with no mismatch.

- **Shelf:** the lab's node with 512 MiB, tiny caches, a flush for each 256 KiB, and runs that sleep for up to 12 s. The catalogs stayed under 28 kB, so this tried neither
  a catalog over its budget nor a saved filter.
- **Archive:** a shipper to a folder, killed every 20 or 35 s. An instant amid the faults was restored, or after an upgrade the newest, and its runs were finished. It had to be one cut,
  with all that was acknowledged 2 s before the mark and nothing that was sent after it.
- **Upgrade:** founded by `c0b31c01`, with nodes going back and forth, and raised under faults. The SDKs were the new ones.

The recorder has no checkpoints, and its load is too light to close the window of steps. The separate load on checkpoints under faults (L1), and the check of converted values (C1), held at `7924413d`.

## The rules that were replaced

In all three complaints the checker was wrong.

| it demanded | it now demands |
|---|---|
| A version that ends in a number | The same, or with "(unreleased)". |
| D51: only a run that has dropped compensations is listed | A terminated run may be listed once, under its uid, and not before the raise. Its history, program and controls must fit a row of [the guide's table](../../docs/guides/stopping.md#compensations-that-are-owed) (259 judged). It must be listed if it had begun to undo, or was surely canceled first, and has left something (94). Each run's mark must agree with its message (25,132). |
| D116: no row of a scope once all work has ended | A call's row ends at most 20 s after it was made and after its run's end, plus the second that log time may lag. It is gone 2 s after its own time, which is the calm that the audit always gave (37 judged). Every other row of a scope must lead to such a call (53, with early looks that demand nothing of them). When the last call is over, the rows are counted again, by the old rule. |

An [earlier test](../bugs/overload-under-test.md) saw such rows 6 s after their time. The recorder had stamped them when it printed them, and now stamps the backup's start.
In 7102 a row was printed 8.4 s after its time, from a backup that had begun 0.2 s before it.

Nine forged records test the new rules. All 42 forgeries of 7106 were caught.

The new rules were themselves wrong at first:

- (a) They misread a row's key, and allowed no lag of log time. Rows ended up to 44 ms past the 20 s, since a delay must not end early.
- (b) They took a call for open only once its code had started. Three runs were canceled and then terminated at a call whose code never did, and were listed `in_doubt`. That is right,
  since the partition cannot know, and a compensation is registered before its call. The rule now asks whether the program had come to a call.
- They let any run whose program would fail later be listed. Two forgeries of 7108 showed that. The code must now have passed every step.

## The known bugs

All 192 ran once at `ab47643f`, and 175 held. Fourteen of the rest are [the same as before](checks-of-format-13.md), with the same verdicts. Three differ:

| check | result | why |
|---|---|---|
| DV4 | not checked | It saw the machine stall for 1.7 s. Alone, it held. |
| OP3 | not checked | Founding 640 partitions timed out beside six other checks and a round. Alone, it held. |
| LD16 | broken | The check is wrong. It counts every charge within 10 s of the restart as a repeat. The one that it met was due 12 s after the last that had been charged, with periods of 8 s. |

LD16's replacement waits 20 s, and judges the periods up to the first time after the restore. It cannot tell unless the outage has moved the schedule. It holds at `7924413d`, and shows the bug at `4baf7972`,
which had only the first fix. Its first draft left that first time out, and missed the bug there.
