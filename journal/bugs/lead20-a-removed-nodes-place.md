# Lead 20: an empty node took up the place of a removed one

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** A peer that had missed a removal called the empty node at the removed node's address. That took up the old id, learned of the removal, and exited at every start.

**Cause.** A place can be taken up without the directory, and the word of one peer was enough.

**Fix.** Without the directory's word, the node first asks up to 32 of the layout's nodes whether that id has been removed.
If no node that knows it answers, the node still takes the place, since it cannot tell that from a lost disk. It then ends with the error that says how to come back as a new node.

**Test.** `TestAnEmptyNodeDoesNotTakeUpThePlaceOfOneThatWasRemoved`.

**Cost.** Such a node waits up to a second longer if one of the others does not answer.
