# Tests that the rules for signals, popped jobs and slow calls replaced

Judged from the diffs against `c0b31c01` by a second reader, a model, who wrote none of those rules.

| test | verdict |
|---|---|
| "a loser that waited again lists its signal unless that is a heartbeat" (a test until format 13) | Two rows demanded the excuse that the rule ends, and the new values are right. But format 12 kept only one of three rows, and none that expects a letter. **Restored:** all rows run in both formats. |
| `TestAnotherLosersWaitDoesNotMakeASignalAHeartbeat` | Not changed, but format 13 has no excuse for it to check. **Restored:** it runs in format 12. |
| The open "a loser lists the first of two payments" (a test until format 13) | It lacked its join. The row without a key has the same steps with one, and expects the exact letter. Confirmed. |
| "a join keeps the jobs of the forking branch beside those of its arms" (a test until format 13), and its twin in TypeScript | They demanded that jobs be left or dropped. All nine rows are in the new table, which says for each job whether its loss fails a call. Stricter, and confirmed. |
| "a job that was left hides no others loss" (a test until format 13) | It read a deleted field. The row `pop:a call\|pop:b` demands both losses. Confirmed. |
| "a join does not take a lease that has run out for an ack" (a test until format 13) | The two rows with `lapse` have both of its cases. Confirmed. |
| `sdk/conformance/limits_test.go` | Only split into helpers, with every check kept. Confirmed. |
| The open checks of ZX1 and KN9 | Their cases are in `sdk/conformance`. Confirmed, though only a shortened default time-out is tried without `-sit-out-defaults`. |
| D69, D126 and D153 in `verify/promises.md` | Reworded to the rules, and no further. Confirmed. |

The reader's own fix of [JB1](../bugs/branches-in-format-13.md) changed two rows of the new table, whose refusal must name its job. Their values are the same.
