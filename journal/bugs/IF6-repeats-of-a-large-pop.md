# IF6: repeats of a large pop took a node past its memory

Found by a test of the connectors from outside.

**Cause.** The goroutines that extend the leases were not counted.

**Fix.** They reserve their memory first. A count bounds its page token before it decodes that, and a list checks its filter before it copies that for each partition.

**Test.** `TestWhatARequestMultipliesIsJudgedFirst`. The original case holds.
