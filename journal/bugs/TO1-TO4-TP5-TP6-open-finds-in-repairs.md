# TO1 to TO4, TP5 and TP6: stalls and refusals that repairs have brought

**Found by** two independent tests of repairs, at `93e7d99d`. TO4 and TP6 are open, no fix has been tried, and `make open-checks` shows each. The causes are from reading.
TO1 to TO3 [are fixed](TO1-TO3-one-kind-of-work-kept-out-another.md), and [so is TP5](TP5-the-advice-after-a-keyed-swap-failed.md).

| id | how it shows | cause |
|---|---|---|
| TP5 | A keyed Python swap that is refused for its spelling uses up its key. | The SDK sends a swap that must fail, to learn whether it is a repeat. |
| TP6 | A Go start whose type fills an empty text with the time is no repeat of itself. | `Settled` stores any filling on which two readings agree. |
