# IF6: repeats of a large pop took a node past its memory

Found by a test of the connectors from outside.

**Cause.** The goroutines that extend the leases were not counted.

**Fix.** They reserve their memory first. The relatives in countPage and Driver.runs are still open.

**Test.** None in the repository yet. The original case holds.
