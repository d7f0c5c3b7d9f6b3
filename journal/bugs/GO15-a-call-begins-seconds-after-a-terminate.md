# GO15: A worker that was briefly paused while idle begins a call seconds after a terminate has returned

Found by a record of random workflows under faults. A call began long after a terminate.

**Cause.** An answer was dated by its reading.

**Fix.** It is dated by its request. After a late answer the next holds longer, or a slow link would stop all calls.

**Test.** `TestHomesWordIsAsOldAsItsRequestAndASlowLinkStillLetsACallBegin`.
