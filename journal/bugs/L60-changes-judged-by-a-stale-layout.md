# L60: `cluster remove ADDRESS` and `cluster replicas` trusted one node's layout

Found by a tester of the operator's tools, by reading, as lead 60.

**How it showed.** Asked through a node whose layout was stale, `cluster drain ADDRESS` drained the node that had once had that address, and `cluster replicas 1` went from three replicas to one without `--force`.
`remove` and `undrain` share the code of `drain`.

**Cause.** The command line looked up the address, and compared the numbers, in the copy of the layout that one node had. The change then went to the directory without a condition.

**Fix.** Both are now judged within the edit of the directory's layout. `SetDuty` takes an `addr` in place of `node`, and `SetReplicas` takes `keep_copies`, which the command sets unless it has `--force`.

**Test.** `TestAChangeIsNotJudgedByAStaleLayout`.

**Cost.** Two more fields, which an older node refuses. If a removal by address gets no answer, and is over before the next node is asked, the command says that no node has the address, with an unknown outcome.
