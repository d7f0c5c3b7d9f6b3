# The check of every promise, and the tests of the fixes for format 12

## Every promise

One independent test judged all 251 promises at `8216216e`: 188 held, 52 were broken and 11 were not judged. It used ten records of clients' requests
under faults, two runs of `verify` and its drills, the checks of 56 known bugs and of the open ones, and 16 checks of its own. No record had a complaint,
and those 56 checks held. *Held* means that this evidence showed no breach, and it often covers only a part of a promise.

Unlike [the last such check](checks-of-format-11.md), this one counts a promise as broken if an open bug breaks it, shown or not. A check showed 15:

| broken by | promises | the bug now |
|---|---|---|
| CY1 | D130 | fixed in part |
| CY3, CY4, CY5, CY6 | D25, D126, D6, D131 | fixed, but open bugs still break all except D126 |
| DK3 | D90 | open |
| GO26 | D68 | fixed |
| KN13 | D123 | open until the raise |
| KN21 | D8, D132 | open |
| OY2 | B18, D90 | fixed, but open bugs still break both |
| PM1 | D216 | fixed |
| TS8 | D67, D205 | open |
| ZX1 | B10 | open |

The other 37 rest on reading [the open bugs](../bugs/open.md): B2, B8, B9, B11, B12, B17, B19, D3, D18, D31, D34, D45, D52, D55, D71, D76, D78, D80, D91,
D92, D96, D102, D111, D112, D114, D115, D117, D125, D127, D136, D159, D164, D170, D208, D209, D225 and D229.

These were not judged: D137, D146, D152, D178, D185, D193, D218 and D224, and the withdrawn D166, D167 and D180.
D230 and D231 held only by the project's own tests.

The test adapted its checkers to the changes that the changelog names. Its check of D213 failed once at its own limit of 100 s, which it then
raised to 240 s, since the promise names no time. A second reader found that no change hides a new breach, but that two hide known ones:

- The checker lets a compensation be listed as failed. Its workflows handle every such failure, so all four such entries show TY5. Two were for runs that had completed.
- It lets a run whose keys may be new stay paused after a release. The changelog names that pause, but it breaks D209, whatever becomes of UP4.

## Every promise again

That second reader repeated the whole check at `1146efd2`, with four more records, and found no new bug: 187 held, 53 were broken and the same 11 were not judged.
A check showed 24 of the 53. D68, D126 and D216 now held, and it also counted B4, D51, D116 and D144 as broken by open bugs.
Its 14 records had 10.7 million judgments, 44 power cuts and 6 losses of a majority, and no complaint. The fixes of WY1 and SY5 came later.

- A further record, of TypeScript under recoveries, had 457 complaints under D24 and one under D23. Its client had retried a `truncated` watch with the old cursor.
  With a client that starts a new watch, the same seed was clean, and that record is counted. Nobody has reviewed that change.
- All 11 entries for failed compensations were false (TY5): ten were for a race's loser, and one followed a terminate.
- Of 17 checks of open bugs, 16 showed theirs. That of NX4 held, though `consume` was still 3.9 times slower than in format 9.
- OY2's check held by its log, but one disk briefly had only 16 MiB free.

## Who found what

| an independent test of | at | found | left [open](../bugs/open.md) |
|---|---|---|---|
| every promise | `8216216e` | PM1 | none |
| the SDKs | `59259252` | CY1 to CY6 | a part of CY1 |
| the operator's tools and disks | `59259252` | OY1 to OY3 | OY3, and a part of OY1 as CR1 |
| the fixes in nodes and disks | `52c556e2` | NY1 | NY1 |
| the fixes in the SDKs' values | `7a5598fe` to `4f2a7344` | SY1 to SY6 | SY4, SY6, and a part of SY5 |
| the fixes in workflows and workers | `4ba811c5`, `74347fe4` | WY1 | none |
| upgrades, and the fixes of PM1 and ZX4 | `8435d907`, `1146efd2` | nothing | none |
| every promise, again | `1146efd2` | nothing | none |
| the fixes of SY5 and WY1, for 17 minutes | `ec6ad101` | nothing | none |

CY1 to CY6, OY1, SY1 to SY5 and WY1 were caused by fixes. A part of CB1's fix was taken back over SY3.
The checks of CY3 to CY5 and PM1 held at `ec347c40`, and those of CY1, CY2, CY6, SY1 to SY3, SY5 and WY1 at `8d46c265`.
OY1's held at `8216216e`, and OY2's at `52c556e2`.

## What held

- About 8,000 random workflows that all three SDKs served together, and 4,400 ordered jobs, under kills, pauses and splits.
- Upgrades from formats 5 and 9 under load and faults, over 50 damages to a node's log, and ten kills on nearly full disks.
- Five rolling upgrades from formats 5 and 9, with the raise, under bookings. Each passed its audit, and the longest gap was 485 ms.
- Thirty shapes of parent under a full limit, in each SDK. A node of `59259252` hung 21 of those 150 cases.

## The tests of open bugs

At `09a98e51`, 43 of the 44 tests of `make open-bugs` failed as expected, on three crowded cores. That of ST 1 passed, and then failed in four runs of four.

## The last runs

- Of the 192 checks of known bugs, 186 held at `2a8c65a7`, which has every fix. Those of KN9, KN13, KN21 and TS8 were broken, and those of BU11 and US2 could not tell.
- At `8440d9fe`, 2,000 new seeds of the simulator passed: 1,600 from 91,270,001 on, and 400 from 1,091,270,001 on, which begin in format 9.
- Every mutant was caught at `d443175e`.
- `make stress` ran once, and not its usual 20 times, on four cores at `52c556e2`, before most of these fixes. Only the two installs by npm failed,
  since the suite has no network and npm's cache was empty. `tools/stress` now fills that cache first, and has not been run in full since.
- [`failover.json` and `storm.json`](costs-of-format-12.md) passed their audits at full size.

## What was not tried

What is left of CR1, DK3, EV1, KN11, KN18, KN28, KN35, KN37, KN44, KN50, OY3, PR8 and TS8 was given up after reading alone: since `59259252`, no code
was tried for it. Each bug's own file has any earlier attempts. No fix was tried for NY1, SY4 and SY6, which were found late.

No independent test tried to break:

- the latest changes for CB3, CX6, KN11, TY5 and ZX2, or that of KN31 on three nodes;
- passed-on fields in a fork, under a codec or before the raise;
- OY2's fix on ext4, or through a power cut;
- reading ahead from a cold disk, a salvage that succeeds, or systemd, Compose and Kubernetes;
- the last rolling upgrades with TLS, or with Python's or TypeScript's workers;
- the examples and tutorials as they are written.

## Leads that are left

- In a rolling upgrade, six signals were neither used nor listed. The four that were printed were of runs from before the raise. That is probably KN1, and was not examined.
- Four runs of carts in nested races, on overloaded cores, had not drained in time and were not checked to their end.
- By reading, a TypeScript run that passes a call's whole context to `transact` or `update.ask` is stuck. It worked in format 9.
- In Python, `except ValueError: await run.wait(...); raise` inside `except keelson.Timeout` is blocked, where it completed. That is the price of PT15's fix.
- After two recoveries and a release, one run was paused twice and another three times over keys that may be new, apparently once for each generation. The cause was not examined.
- Go refuses a get and put of a generic `Optional[T]` with its own JSON, if the stored value spells out an `omitempty` zero. So does format 9.
- WY1 was not tried with other timings in Go or Python. By reading, a TypeScript branch that has ended can keep another from holding the run in that activation.
- A failed open, as in PM1, might be taken for damage.
- Under endless connections on a crowded machine, `cluster wait` timed out in 2 of 11 restarts, and nodes logged that they could not reach a peer directly. Both happened before PM1's fix too.
- OY2's fix refused data with 345 of 800 MiB free. Overwrites might keep a small, quiet disk refusing, and one run on 300 MiB was ended 31 s into a refusal.
- Tidy compactions and a split's rewriting were not tried on a nearly full disk, nor repeated damage to the log of a lone replica.
- After all clocks were a day fast, backups name a time a day ahead, and a TTL of 40 s lived over 80 s across a restore. That is outside the assumptions.
- If `stream consume --limit` fills a socket exactly, a reader that takes all lines and closes before the end gets them all again.
- Removing a schedule on a full disk drops the starts that it owes, as it does after an outage.
- D136's `unavailable` keys and D139's refusal over later numbers were not reached on real processes.
