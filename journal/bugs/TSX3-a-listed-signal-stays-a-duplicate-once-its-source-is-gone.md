# TSX3: a listed signal stays a duplicate once its fork's source is gone

Found by an independent test of the fix of TP3, on real processes. The source was deleted while its id had another run. The fork then listed the signal, and its repeat was called a duplicate.

**Cause.** The key had passed to the id's next run, and the walk that freed it went through runs, and stopped at one that was no longer kept.

**Fix.** A row under the id that has a signal names the other ids with its key, whether a fork or a stand-in has passed it on (`key_copies.go`).
Listing the signal as unread frees the key under all of them. The row also has the number of each id's tape of keys. That tells an id which has
kept its keys from one that has lost them and read the signal anew, where to free the key would let it be read twice.

**Not chosen.** To keep the source while its fork has the signal holds up a deletion, and does not help a stand-in. To list such signals as in doubt,
with their keys kept, leaves the sender no way to repeat them.

**Tests.** `TestTheKeyOfAListedSignalIsFreeThoughItsSourceIsDeleted`, `TestAnIDThatHasHadASignalAnewKeepsItsKeyWhenAForkListsTheFirst`.
