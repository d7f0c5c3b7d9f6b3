# TSX3: a listed signal stays a duplicate once its fork's source is gone

Found by an independent test of the fix of TP3, on real processes. The source was deleted while its id had another run. The fork then listed the signal, and its repeat was called a duplicate.

**Cause.** The key has passed to the id's next run, and `freeKeyAtSources` stops at a source that is no longer kept.

**Open.** No fix has been tried. Nothing tells such an id from one that has lost its keys, and has since read the signal anew. To free the key there would let it be read twice, which is worse.

**Test.** `TestTheKeyOfAListedSignalIsFreeThoughItsSourceIsDeleted` is expected to fail.
