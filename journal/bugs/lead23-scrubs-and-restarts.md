# Lead 23: restarts hid that no scrub ended

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** The age of the last scrub began at zero after each restart, so `KeelsonScrubOld` never fired for a node that restarted more often than a scrub takes. Each scrub read the same files first.

**Cause.** Nothing about scrubs was saved.

**Fix.** The file `scrubbed` in a replica's folder has the time of the last scrub that passed, and the metric counts from that. Decisions to rebuild still trust only scrubs of the running process.
Each scrub begins at a random part, so scrubs that are cut short come to read all parts between them.

**Test.** `TestTheAgeOfAScrubOutlastsARestart`.

**Cost.** Each scrub that passes writes one small file, without a sync. The metric now depends on the wall clock across a restart.
