# A test of large results raced the rule for full histories

CI failed once, when `TestARunThatMeetsALimitIsCompensated` got no answer in three minutes for a case that takes a second.
Its run has 20 branches, each with a child that returns 1 MiB, and must fail as too large and be compensated.

We first guessed that a starved worker kept losing its lease while it replayed 20 MiB. Eight copies of the test on one core failed
in 8 of 11 tries, and a description of one such run showed the cause. It was blocked, as its history was full.

If all 20 waits begin before any child ends, the results are kept apart, and the run fails on its own result. If some children end
first, a later branch begins a step in a full history, and that blocks the run by design. The test was older than this rule, and assumed the first order.

| option | verdict |
|---|---|
| Keep a branch's large result apart before it fills the history. | No. A loop of such steps would then never be told that its history is full. |
| Accept either outcome. | No. The test would no longer show the compensation. |
| Let the children end only once all waits are open. | Chosen. The test now also checks that all 20 complete. |
