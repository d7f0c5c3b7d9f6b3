# L40: a job with a run id and no route kept idle permits

Found by a tester, by reading.

**How it showed.** Such a job had the only permit of its queue, and the queue's only consumer named a route. That one's job was never handed out.

**Cause.** The fix for [K13](K13-idle-permits.md) left out jobs that no pop by route can take.

**Fix.** Every ready job with permits reports them as idle.

**Test.** `TestAJobWithARunIDAndNoRouteGivesIdlePermitsBack`.

**Cost.** K13's, for these jobs too. Its speed was not measured.
