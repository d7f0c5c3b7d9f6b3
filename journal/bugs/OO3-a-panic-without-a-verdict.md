# OO3: a panic that rested on torn reads came out of `Transact`

Found by a tester of the clients, on real processes.

**How it showed.** Two accounts always added up to 100, and a transaction panicked if they did not. With short deadlines, 3 of 26 torn attempts killed the process. This broke D14.

**Cause.** The panic was recovered from only after a conflict. If the context ended first, the confirmation's error was dropped.

**Fix.** A panic goes on only if its reads are confirmed. Otherwise `Transact` returns why there is no verdict, as TypeScript and the steps of a run already did.

**Test.** `TestAPanicDoesNotGoOnIfItsReadsGetNoVerdict`.

**Cost.** A true bug's panic is hidden while the cluster is out of reach, and shows at the next try.
