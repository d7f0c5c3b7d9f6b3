# L44: a node that returned after a vouch set off a false report that states differ

Found by a tester of the operator's tools, as lead 44.

**How it showed.** Healthy replicas reported that their state differed from that of a node which had just returned, until their next comparison.

**Cause.** A replica that starts applies its log again, and shares the digests of that before it is fenced. Digests were matched by index alone. After a vouch that gave up entries, both histories can have a comparison at the same index.

**Fix.** A digest names the term of its entry too, and only those of the same entry are compared. Log matching holds across vouches, so those come from the same history.
Nothing changes in how entries are chosen or committed. The returning node is still fenced by the leader's verdict.

**Test.** `TestStatesOfTwoHistoriesAreNotCompared`, which also checks that the two histories did meet at an index. The tester's one sighting left no record, so it is not proven that it had this cause.

**Cost.** One more field in a message between replicas, as part of format 3.
