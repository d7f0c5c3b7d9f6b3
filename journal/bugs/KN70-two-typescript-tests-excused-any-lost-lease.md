# KN70: two TypeScript tests excused any lost lease

A review of the fault tests found it. The tests of a failed swap and of a time-out count attempts, and began again whenever the worker had
lost its lease, for whatever reason.

**Fix.** Another client writes to both partitions meanwhile. A wrong count is excused only if one of those writes was slow
(`sdk/typescript/test/stalls.ts`).

**Left.** That client shares the worker's process, so it would also excuse a worker that blocks its own event loop. The test of a roused lease
still has three tries.
