# H6: `keelsontest` never forgot a run

Found by the review of the whole system at `83aab9c`.

## How it showed

Five days after a run's end, a second start of its id was still a repeat, where a cluster would have made a new run.

## Cause

The test's node kept runs for 100 years, so that tests could look at them.

## Fix

It has a cluster's default. `Options.RunRetention` sets another, and a wait for a run that is gone names that option.

## Test

`TestRunsAreForgottenAsOnACluster`.

## Cost

A test that looks at a run more than a day after its end must set the option.

## Relatives

Early signals and the keys of signals last by the same setting.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, 100 runs were executed among others that slept for longer than the retention, beside a consumer group, and none was forgotten before its result was read. A wait for a run that is gone names the option. With the fix taken out, its test fails.
