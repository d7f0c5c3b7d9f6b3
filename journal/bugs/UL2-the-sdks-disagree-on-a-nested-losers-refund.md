# UL2: the SDKs disagree on a nested loser's failed refund

The last independent record found it under load, with no fault. It is open, and `make open-checks` shows it.

**How it shows.** A race's loser ends with the error of an inner race's failed compensation. TypeScript throws that from the outer race, and Go and Python drop it. A run that passes between them is blocked. The compensation is listed either way.

**Cause.** TS1's fix has TypeScript collect failed compensations out of the losers' errors. RE3's fix left that difference.

**Why it stays.** Either rule would change how live runs replay, so it needs a mark in the history. That was not tried.
