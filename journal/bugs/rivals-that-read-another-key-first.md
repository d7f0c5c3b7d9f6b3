# A slow transaction starved behind rivals that read another key first

A function takes a turn only on its first existing key. Rivals that first read a tariff then read the busy truck out of turn, and beat its slow holder in all of 20 attempts.

Every other read now asks whether its key's turn is out. An attempt that would write such a key is not sent, and runs again in turn. That happens only in the first four attempts, so it ends.

| option | verdict |
|---|---|
| Take a turn at each read of a busy key. | Not built. After one change of a setting, all who read it would stand in one line, which keeps the key busy. |
| The leader holds back swaps that come out of turn. | Not built. It cannot tell them from those that share their client's turn. |
| Give way if the key is busy, which it stays for 10 s after a conflict. | Built first. It cost a quarter where keys seldom meet. It is what format 5 gets. |
| Give way only if a turn is out or wanted (`TURN_ONLY_LOOK`). | Chosen. |

These are transactions a second, in runs of 1.5 s with four Go clients and one node on three cores of a crowded machine. Each new column was run in turn with the first. Stolen time was not read, and the last column has other changes of the engine too.

| load | before | if busy | if a turn is out |
|---|---|---|---|
| 32 that read a quiet key, and swap one | 4884 to 5428 | 6813 to 7370 | 6401 to 6858 |
| 32 transfers among 2 keys | 651 to 826 | 668 to 830 | 675 to 759 |
| 32 among 8 | 1572 to 1688 | 1788 to 1854 | 1986 to 2029 |
| 64 among 100 | 8367 to 9577 | 7475 to 7628 | 8578 to 8790 |
| 64 among 2,000 | 17776 to 20971 | 11535 to 15104 | 15554 to 18030 |

A turn is still no lock, so that a dead client holds nobody up. A function can lose to plain writes, to functions that ask for the version, and to all if it takes over 250 ms.

The tests are `TestRivalsThatFirstReadAnotherKeyStillTakeTurns` and its twin in `busy-keys.test.ts`.
