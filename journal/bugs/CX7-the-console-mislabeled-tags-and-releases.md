# CX7: the console showed a tag as a job, and a release as a lapsed lease

An independent test of the clients found it in a browser.

**Cause.** Every unlisted effect was taken for a lease, and every missing error for a lapse.

**Fix.** A tag is shown as it is, and the words for a missing error name both causes.

**Test.** `TestATagIsNoJobAndAMissingErrorIsNoLapse`.
