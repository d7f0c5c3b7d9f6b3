# RD1, RD3: a refund overtook a charge after a terminate or a fork

Found by an independent test of the barrier. A child was terminated just after its worker was cut off, and the parent refunded up to
two seconds before the charge's context ended (RD1). A run was paused and forked within a second, and the fork refunded at once (RD3).

**Causes.** The ten seconds of the barrier began at the lease's expiry after a cancel, but at once after a terminate. Go looked for a cut
only when a question had timed out, so its calls ended 7 to 8 or 11 to 12 s after one. A fork copied a time that was noted only later.

**Fix.** `callsActUntil` (`stray_call.go`) is the one answer. `release`, through which every hold ends, notes it if a call is open. A
terminate, a fork of any kind, a start that replaces, and an end beside an open call all go by it. The wait is 20 s from format 13 on.
Each SDK has a timer, on the steady clock:

| who | ends a call |
|---|---|
| Go, TypeScript, and the node for Python | 8 s after it sent the last renewal that was granted, or 9 s after the first question without an answer |
| Python | also after 8 s without a byte from its node, so 18.5 s at worst if that link is cut just before the node's abort |
| Go of format 12 | up to 13 s after a terminate: it may renew for a second before it asks |

**Also found, by reading.**

- A worker whose renewals went through, while its questions were refused or answered by a deposed leader, never ended the call.
- A `Yield` that said `settled` was believed to mean that the call was over. Every SDK says so always, and a node says it for a
  Python worker that has not heard the abort.
- A recovery may lose a call's opening, so the holder of a void lease counts as calling.

| option | why not |
|---|---|
| A wait of 15 s. | It was the first choice, and covers Go of format 12. It misses Python's two faults in a row. |
| Ending calls sooner, to keep 10 s. | An election would cut calls short, and the workers of format 12 would still be late. |
| A timer on the later of both clocks, as for beginning a step. | A step of the wall clock would end every call. |
| Refusing a fork while a worker holds its source. | The worker's yield proves nothing, and scripts that pause and fork would break. |

**Cost.** A compensation after a lost, stopped or terminated call waits 20 s, not 10 or none. Go used to let some calls live through a
stall of 8 to 12 s, by the luck of its polling. Shorter stalls end none, as before.

**Left.** A process that is frozen for longer than the wait, and a recovery that has lost the whole claim.

**Tests.** `stray_call_test.go` in the views, and `TestACallHasEndedBeforeItsRefundThoughItsWorkerHearsNothing` for each SDK.
