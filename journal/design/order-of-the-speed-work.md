# The order of the speed work

The last known losses, those of [converted values](../bugs/converted-values.md), were merged before any change for speed. The time until then went into
the checks that judge those changes: the audit's comparison of rows, the burst's and the capacity's benchmarks, and the lost turn. The shelf, the
workers' headroom and the quicker pings were drafted a few minutes too early, and were not committed until after that merge.

**What went badly.** All pieces were built at once on one machine, whose load was 50 to 180, with up to half of its time stolen. So their own figures
are counts, or single noisy runs, and most lack a quiet figure for their gain by itself. The quiet machine takes 5 to 20 minutes for a comparison, which left
room for only [a few](../runs/peak-and-sleepers-first-runs.md), most of them single runs of all changes together.

**What the first full test of them all found.**

- The audit printed only the promises on its own list, so a drill's shorter list could have hidden a breach. It prints every breach.
- A write that was queued behind a failed one of the node's log did not say why that had failed. The test of full disks met that by timing, and is unchanged.
- A test that sends SIGHUP hung, because the suite had been started under `nohup`, whose children ignore that signal.
