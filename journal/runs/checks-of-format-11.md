# The check of every promise, and the tests of the fixes for format 11

## Every promise

One independent test judged all 251 promises at `6e941168`, before the fixes below: 202 held, 23 were broken and 26 were not judged.
It used twelve records of clients' requests, a run of `verify`, 51 checks of known bugs, and fuzzers and drills of its own.
*Held* means that this evidence showed no breach, and it often covers only a part of a promise. Of the promises that held, 30
had an open bug that the test did not show, so they were probably broken too.

| broken by | promises | the bug now |
|---|---|---|
| EV1 | B18, D34, D80 | fixed in part |
| EV2 | D113, D217 | fixed |
| EV3, LF7 | B19, D72 | fixed |
| EV4 | D112 | fixed |
| GB10, PR3 | B18, D55, D163 | fixed, PR3 in part |
| KN13 | D121, D123 | open until the raise |
| KN18 | B8, B11, D52, D96 | fixed in part |
| KN21 | D8, D132, D134 | open |
| LF3, LF4 | D6 | fixed |
| TS8 | D67, D205 | open |
| UP7 | B18, D84 | fixed |

These were not judged: B17, D16, D89, D136, D139, D147, D149, D170 to D172, D179, D203, D206, D210, D212, D213, D216, D223, D224 and
D229 to D232, and the withdrawn D166, D167 and D180.

The test put five kinds of complaint down to its checkers, which did not know of intended changes or of format 9's segments: those
under D2, D51, D58, D141 and D146. It took 8 signals that were lost across a raise for KN1 under format 9. The promises were not
judged again after the fixes.

## Who found what

| an independent test of | found | left [open](../bugs/open.md) |
|---|---|---|
| every promise | EV1 to EV4 | a part of EV1 |
| the SDKs and the console | CX1 to CX8 | parts of CX4 and CX6 |
| the operator's tools | OX1 to OX5 | OX3 is EV1 |
| the fixes in workflows and workers | WX1 to WX7 | none |
| the fixes in nodes, disks and transactions | NX1 to NX5 | a part of NX4 |
| the fixes in the SDKs | SX1 to SX7 | SX6, and a part of SX5 |
| the last fixes | ZX1 to ZX4 | ZX2, ZX4, and a part of ZX1 |

Most finds of the tests of fixes were regressions. Three fixes were taken back over them: that of DK3 (NX3), that of KN29 (NX1 and SX4),
and GO6's for inner objects (SX1 and SX2). That of GO26 was narrowed (WX3 and WX4).

## The known bugs' checks

Of the 192 checks, 186 held at `bb274426`, which has all of these fixes. Those of KN9, KN13, KN21 and TS8 were broken.
BU11 and US2 [still cannot tell](checks-of-format-10.md).

- OP7's held, but could not tell in an earlier run, in which no replica had stopped. Without that precondition, its drain ended in one run.
- NX5's cannot tell after the fix, since the drain now waits for room in its zone, and the check does not allow for that.
