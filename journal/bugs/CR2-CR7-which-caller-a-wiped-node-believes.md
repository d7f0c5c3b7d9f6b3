# CR2, CR7: a wiped node refused its own cluster, and still joined another

Found by an independent review of the fix of CO5. An empty node believed a caller whose layout had any one of its seeds. Its own cluster had none once they were removed, and a former cluster could have one.

**Fix.** The layout keeps the addresses of removed nodes, and every seed must be a present or former node. Each removal of which no address was kept excuses one seed. The cost: with a seed that is spelled otherwise than in the layout, the node waits until some seed answers.

**Test.** `TestAWipedNodeReturnsAlthoughItsSeedWasRemoved` and `TestAWipedNodeJoinsOnlyTheClusterThatItWasToldTo`.
