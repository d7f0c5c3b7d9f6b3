# KN91: an await that began before any run could give a later run's end

Found by a review of the known issues. It had no uid to keep to, so a query that was sent again found the id's latest run.

**Fix.** An await that has seen the id free follows `previous_uid` back to the first run, in all SDKs and over HTTP.

**Test.** `TestAnAwaitThatComesBeforeAnyRunGivesTheFirst`, and TypeScript's `asked-again.test.ts`.
