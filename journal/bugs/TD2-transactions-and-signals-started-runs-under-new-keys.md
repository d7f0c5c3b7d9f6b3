# TD2: `TransactOnce` and keyed signals started runs under new keys

Found by an independent test of format 14's rules for runs, on real processes. Sent again after a restore, each charged twice.

**Cause.** Only a command's own idempotency key gave an origin, and these have none.

**Fix.** Until the release, the runs of such a request are paused as "may be new".

**A first fix was taken back.** It made an origin of the transaction's mark and of the signal's key. But those can be forgotten at any time: with a deleted run,
a deleted mark, or an unread signal. The fuzzer's families found two runs with one incarnation in 11 of 5,000 seeds, and a narrower rule left one. A second independent
test then made two charges share a key (TJ1), lost a job as a dead letter (TJ4), and got new keys by another retention or another order of signals (TJ2, TJ3).

**Test.** `TestTheKeyOfATransactionOrASignalPausesWhatIsSentAgain`.
