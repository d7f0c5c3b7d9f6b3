# TMM4, TMM5: surplus waits were never served

An independent test of a node's memory found both. They came with [the fix of KO22](KO22-waits-kept-out-writes.md).

**How it showed.** Beside 9,600 idle waits on a node of 512 MiB, Go consumers got 5 of 20 ready jobs in 12 s. TypeScript followers waited minutes for records.

**Cause.** The gateway refused a surplus wait before anyone had looked whether it would have to wait. Admitted waits are replaced at once, so the same calls were refused each time.

**Fix.** The gateway passes the call on, marked as `surplus`. The replica answers a query that has something, and refuses one that it would park. A pop is parked for 100 ms, so that an entry can take it, and is then refused. The gateway delays these refusals as before.
This serves released SDKs too. A leader of format 13 ignores the mark and parks the call, as it always did.
To strip the wait instead would have given empty answers before their time, and logged each empty pop.

**Cost.** Each try of a surplus wait now reaches a replica. That load was not measured.

**Test.** `TestAClientsWaitsDoNotKeepOutItsWrites` now also counts and pops beside the waits.
