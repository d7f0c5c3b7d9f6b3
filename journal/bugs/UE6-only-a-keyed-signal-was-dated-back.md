# UE6: TY16 remained for a keyed start

Found by an independent test of the fix of TY16, on real processes. A keyed start's repeat waited in a frozen node until after the release, and its run charged under a second key.

**Cause.** The node dated back only keyed signals, though the partition asks the age of every keyed request that can lead to a run.

**Fix.** Both use one test, `Command.IsKeyedStart`. A repeat that waits in a proxy is still open, as in TY16.

**Test.** `TestAKeyedStartIsAsOldAsItsRequest`.
