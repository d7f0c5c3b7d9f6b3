# TO1 to TO4, TP5 and TP6: stalls and refusals that repairs have brought

**Found by** two independent tests of repairs, at `93e7d99d`. All are open, no fix has been tried, and `make open-checks` shows each. The causes are from reading.

| id | how it shows | cause |
|---|---|---|
| TO1 | With under a quarter of the headroom free, a queue with a rate gives out no jobs, and its limit cannot be removed. | `goesOnInTurn` leaves out the gates' deadlines, and `SetLimit` bears only a severe shortage. |
| TO2 | There, the pop of a job of 600 KB keeps out its own keyed ack for 55 s. | The ack waits for the pace's debt, which it would itself repay. |
| TO3 | There, a stuck consumer's parked pops take the turns of terminations. | No line stands for turns. The leader looks at parked pops itself, and others come after a back-off. |
| TO4 | A restore without TLS makes a removed node's key good, if another machine has its address. | `settleKeys` gives a new node the old keys of its address, for good. |
| TP5 | A keyed Python swap that is refused for its spelling uses up its key. | The SDK sends a swap that must fail, to learn whether it is a repeat. |
| TP6 | A Go start whose type fills an empty text with the time is no repeat of itself. | `Settled` stores any filling on which two readings agree. |
