# WF9: a bulk action treated one run in every partition at once

An independent test of workflows found it. Each partition treated its first run when the order came, whatever the rate, and they then stayed in step.

A partition now puts its first run off by its place among the slots, and so does the upper half of a split.
`TestPartitionsTakeTurnsInASlowBulkAction` covers it.
