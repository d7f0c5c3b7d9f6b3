# TLL1 and TLL2: a tie was forgotten, and an outvoting was taken for one

Found by an independent test of the repair of TNN1, on real processes.

**How it showed.** During a tie and a drain, all nodes restarted, and the drained one came late. Its replica, the only right one, was deleted (TLL1). A move that had begun, or the loss of a node, did the same.
And `cluster remove` did not replace the dead node of an outvoted replica until it was lost (TLL2).

**Cause.** Only the directory held back, and it went by a flag that lived in memory, and that an outvoted replica's sound peers set too.

**Fix.** Each replica judges each peer, and saves those that it is in a tie with. The leader [gives up no side](../design/ties.md). Only a tie sets the flag.

**Tests.** `TestNoSideOfATieIsGivenUpAndTheRunbookSettlesIt` is seeded, with moves, lowerings, restarts and hand-overs. The rest of `replica/tie_test.go` has single cases, with `TestAnOutvotedReplicaLeavesNoTie` for TLL2.
`TestAMoveThatMeetsATieKeepsItsVoters` was an expected failure in the directory's model. The rule is the group's, so it now runs on real replicas.

The test that found these also ran two rounds of the recorder, with 78 faults. Both held, once its rule D51 allowed the new letter for a run that is terminated between steps.
