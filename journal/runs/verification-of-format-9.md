# The last check of format 9

This check is by a reader who wrote none of the product, and who changed neither it nor a test. Each run below was made once.
**One promise broke, in one of 25 jobs:** two kills quarantined a sound replica. No record shows lost data or a wrong answer.

## The 25 jobs

They ran on `480f6625` with new seeds, eight at a time on 32 busy cores. Those whose names begin with `verify` are runs of `verify`.
The others are rounds of R, the second recorder, with [its patch](recorder-format-8.patch), which now covers format 9. Faults include drills, and operations such as splits.

| job | seed | faults | successful requests | result |
|---|---|--:|--:|---|
| verify-drills | 3629100 | 36 | not counted | 37 rows held. |
| verify-clock | 3629101 | 122 | 281,517 | 93 rows held. |
| segments | 3629102 | 32 | 175,169 | It held. All 5 planted lies were caught. |
| verify | 3629103 | 93 | 242,191 | 89 rows held. |
| verify-vouch | 3629104 | 61 | 140,264 | 80 rows held. |
| verify-log | 3629105 | 60 | 182,805 | 64 rows held. |
| verify-splits | 3629106 | 41 | 119,065 | **7e broke**, and 61 rows held. |
| log | 3629107 | 16 | 143,188 | It held. |
| log-ext4 | 3629108 | 18 | 120,402 | It held. |
| upgrade-log | 3629109 | 26 | 86,209 | It held. |
| python-workers | 3629110 | 29 | 14,372 | It held. |
| segments-ext4 | 3629111 | 37 | 85,038 | It held. |
| segments-cold | 3629112 | 23 | 119,094 | It held. |
| beat | 3629113 | 23 | 448,773 | It held. |
| upgrade-steady | 3629114 | 25 | 113,296 | It held. |
| plain | 3629115 | 27 | 18,826 | It held. All 29 planted lies were caught. |
| verify-disks | 3629116 | 32 | 97,299 | 61 rows held. |
| python | 3629117 | 36 | 23,385 | It held. |
| ext4 | 3629118 | 61 | 18,477 | It held. |
| recover | 3629119 | 26 | 37,420 | It held. |
| upgrade | 3629120 | 25 | 46,411 | It held. |
| haste | 3629121 | 50 | 13,761 | It held. |
| typescript | 3629122 | 25 | 21,546 | It held. |
| unobserved | 3629123 | 33 | 13,971 | It held. |
| verify-counts | 3629124 | 45 | 61,548 | 61 rows held. |
| typescript, on `653d2ef6` | 3674822 | 28 | 36,427 | It held. |

The last row came after `a59cbfbd`, which changed how TypeScript renews leases. The nodes' code is the same in both commits.
The 16 reproductions of earlier bugs, PU1 to PU10 and PY1 to PY6, all held on `480f6625`.

## Two kills quarantined a sound replica

Row 7e says that faults cost only time. In seed 3629106, node 2's replica of partition 1 stayed closed after the faults, with "entry 1295 has killed this node twice".

The check had killed that node twice, 2.2 s apart. The first kill fell within entry 1295, before the node had ever finished it. The second came about 0.15 s after the restart,
when the replay had reached the same entry. That entry has 95 items, and the eight around it have at most 27. `findQuarantine` cannot tell a kill from outside from a death by the entry,
and two deaths suffice for an entry that the node has never applied. [W6](../bugs/W6-two-kills-after-a-reboot.md) raised the count only for other entries. The rule is the same in `3eb67e4f`.

The entry is sound. Both other replicas applied it and went on serving. We started the three nodes on copies of their folders, and after `keelson cluster reopen 1` every replica caught up.
Until an operator does that, the group has one replica fewer. Those copies had no witnesses, as after a reboot of all machines, and there the whole partition waited for the closed replica.

It is not fixed, and is a known issue with `TestTwoKillsWithinASoundEntryBeginNoQuarantine`. The seed was not repeated.

## What the faults reached

In each of R's three jobs for the log, up to 19 groups shared a node's log, and 44 faults in all met eight or more. `verify-log` had each of its five faults of the log twice, and row 6m held.
In `beat`, 17 faults met a node on the beat.

- No job checked the rows 1b and 12c of `verify`. R had real power cuts.
- No split ended in `verify-splits`. Four other runs of `verify` had 18.
- R's jobs did not set the trap with a node's log.
- No node was seen to read ahead. The cold round drew TLS again, under which that is not counted.
- The other gaps of [the last check](verification-of-format-8.md#what-was-not-judged) remain.

## Chaos

Three seeds had [failed on five starved cores](../bugs/a-crowd-on-a-busy-key-elsewhere.md#chaos-afterwards). Here they ran one at a time on `480f6625`, on 32 cores that they shared with the jobs above.
The machine was 10 to 26% idle. The two new seeds ran after those jobs.

| seed, partitions, seconds | earlier, on five cores | on 32 cores |
|---|---|---|
| 1, 8, 90 | Failed: a fault outlasted its 90 s. | Passed, with 859,323 operations. |
| 53, its own, 120 | Failed: two transactions timed out during a split without faults. | Passed, with 1,330,821. |
| 10, 60, 120 | Failed: a crowd on a busy key had not drained after 90 s. | Passed, with 1,484,096. |
| 36291, its own, 60 | not run | Passed, with 627,328. |
| 36292, its own, 60 | not run | Passed, with 816,504. |

That fits a lack of CPU as the cause, but does not prove it: the commits differ, and a seed fixes no timing. The earlier failures stand.

## The upgrade under the peak

`tools/upgrade-under-load` took 15 nodes with 5 partitions from `3eb67e4f` to `653d2ef6`, under `peak.json` with that release's benchmark and workers. All were on one machine and one disk, and nothing else of this check ran beside them.
The restarts took from second 66 to 116, with 1.0 to 1.6 million bookings in flight, and every replica had format 9 at second 118.
**The audit of 5,121,618 bookings passed**, every request succeeded, and no node logged an error.

| seconds | what | each second's p99 to reserve, in ms: median | worst |
|---|---|--:|--:|
| 10 to 65 | the old build | 24 | 62 |
| 66 to 115 | restarts | 59 | 107 |
| 116 to 125 | the raise | 89 | 2,753 |
| 126 to 320 | format 9 | 97 | 3,883 |

**Five seconds after the raise the cluster was slow for six**, and in four of them the p99 was 2.8 to 3.9 s. The leaders of all five partitions blamed disks, and partition 3 reported a stalled disk and changed its leader.
That is when all 15 replicas drop their older logs, here on one disk. We did not show that this was the cause.

In the last 120 s, with up to 2.1 million in flight, it carried 81,154 steps a second at a p99 of 147 ms. The benchmark counted none of those seconds as healthy. There was no run without an upgrade to compare with.

## Simulator seeds that were never used

The aim was 3,000, and 1,011 ran, of which nearly half were tight. None failed. Only 288 of them were of the final core, from 900000, 900100 (tight) and 900200 on. Another 143 were of format 9 before its last fixes.
