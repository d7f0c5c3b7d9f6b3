# TT2: a wave of large runs trickles to a distant worker

**Found by** an independent test of the work on backlogs. It is open, and came with [the ration of waves](../design/waves-of-large-runs.md).

**It shows** on an idle cluster. 600 runs of 128 KiB took 47 s to reach one worker that was 300 ms away, where they had taken 6.4. At 150 ms it does not show.

**Cause**, from reading. The ration is for each entry, and what an entry leaves is lost. A claim comes once in a round trip, and the ration decays between them.

**No fix has been tried.** A wave should earn its ration by the time since its last claim. To count the time since the last entry would help only an idle leader. That needs a ration apart from that of deadlines.

**Test.** `make open-checks` shows it. The same test found that Python's throttle let a busy partition shut out the others (TT1), which ended with that throttle.
