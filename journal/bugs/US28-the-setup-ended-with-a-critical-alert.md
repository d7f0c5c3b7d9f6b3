# US28: the set-up ended with a critical alert

An independent test followed the page on operations, and had `KeelsonArchiveOld` after half a minute.

**Cause.** `prometheus.yml` had a job for a shipper, which those steps never start.

**Fix.** The job is commented out, and the page on the archive says to uncomment it. The pages also say to take a removed node out of that file.
The price is that whoever starts a shipper and skips that step has no alert for it.

**Test.** `TestPrometheusLooksOnlyForWhatTheSetUpStarts`. The test of the alerts uncomments the job.
