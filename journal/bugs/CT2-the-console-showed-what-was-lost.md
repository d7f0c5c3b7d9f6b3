# CT2: after a restore, open pages of the console showed lost steps and records

An independent test of the operator's tools saw it once. A reading of the console also suspected that a namespace with a space at its end was taken for the one without, which proved true.

**Cause.** A page kept what it had fetched, and nothing told it of a loss. A browser trims a header's value.

**Fix.** The console draws its page afresh when another cluster answers. A stream's page starts over at a new epoch, and a run's fetches its history again after an outage. A namespace that a header cannot carry is refused.

**Test.** `TestAnOpenPageDropsRecordsThatWereLost`, which changes the answers in the browser and makes no real loss, and `TestANamespaceThatAHeaderWouldTrimIsNotTakenForAnother`. The run's page has no test.
