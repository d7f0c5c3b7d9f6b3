# `keelsontest` could not test a rollback

A trial of the manual found it: `env.Sleep` failed the test once a run waited for its version.

**Cause.** Such a run is blocked as a mismatch, and any blocked run failed every wait.

**Fix.** The harness hears each workflow's version. A run that needs a later one fails only a wait for that very run. The clock does
not stop at its back-off, which would be every five minutes.

**Test.** `TestTimePassesWhileARunWaitsForItsVersion`.
