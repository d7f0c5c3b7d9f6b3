# A leader with slow links once kept its lead

`TestAnAilingLeaderHandsOverAndSaysWhy` failed once, for slow links, while two whole suites shared the machine. The leader went on
committing for the test's minute, and never handed over. Its log shows waits for the scheduler of 25 to 200 ms, beside the 60 ms
that the test adds to a link.

**Cause.** `timeAwake` counts at most 2 ms of each stall toward a ping, so that a starved leader does not seem to have slow links.
But a real delay passes during stalls too. With the test's process stopped for 25 to 200 ms at a time, and run for 1, 2 or 5 ms in
between, the 60 ms were measured as 2 to 7 ms, where a verdict needs 15 ms, and the test failed all three times. With 20 ms in
between it passed. The first failure logged no measurements, so only its stalls tie it to these. A wrong guess: the usual commit
time was not inflated for long.

**Fix.** Each ping is followed by an echo through a pipe, which meets the same stalls and no link. The round trip is at least the
shortest whole ping less the shortest echo. With the same stops, the unchanged test now passes in about ten seconds, where it failed
without the fix. `TestStallsNeitherHideASlowLinkNorPassForOne` has both sides.
