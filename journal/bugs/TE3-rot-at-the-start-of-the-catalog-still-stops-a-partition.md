# Rot in the catalog's first block still stopped a partition's only replica

Found by an independent test of the fix of OP20, which flipped random bits.

**Cause.** Recomputing needed the catalog's head, which names the shelf's table and has the secret of its hash.

**Fix.** The first locator of a shelved row names the table, and a new secret is drawn, since only the catalog uses it. Only tables that the stamp gives that shape are searched, as a value in another may look like a locator.
The head is read through a separate opening, because a store that has met damage writes no more.

**What it cannot mend.** A block that also has the newest stamp or the list of purges, the index of such a file, or the head of a shelf that has no row left. The first stays open, with a check among the open bugs.

**Test.** `TestRotInTheHeadOfTheCatalogIsRecomputed`.
