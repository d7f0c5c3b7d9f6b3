# TK7: after the raise, the last release's `keelson tx` refused every attempt's token

An independent test of KO11's fix ran the old programs against new nodes.

**Cause.** The namespace's mark stood before the epoch, and the old command line parses a token to find its route.

**Fix.** The mark begins the branch, which no client reads. The run's partition compares it, from format 14 on, so it holds for old clients too.

**Test.** `TestATokenIsOfNoUseInAnotherNamespace` has the form that format 13 parses.
