# KO35: a clone's collector came too soon

A lead from [an independent test of splits](splits-under-test.md#leads).

**How it showed.** A strict store asserted that the catalog disagrees with the locators, within a second of repeating a test.

**Cause.** A clone copies its source's files and its catalog at two moments, and the running flush may end between them. They agree again once the clone has written that flush itself. Its collector could run before, and judge sleeping runs by the catalog.

**What it could cost.** No run, as far as reading and the test show. Only rows of that flush were misjudged, the clone writes all of those again, and its folder is a draft until then. But that was safe by luck.

**Fix.** A clone's tidier is held until its unflushed rows are written.

**Test.** `TestClonesOfBusyStoresAnswerRightly` had turned the strict checks off for the seeds that force this. They are now on for all. It failed within 15 rounds without the fix, and passed 40 with it.
