# Lead 27: a quota counted as a failed disk

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** A node that was over its quota, or out of file handles, reported a failed disk, and so would have been marked as lost.

**Cause.** Every error of the probe but `ENOSPC` counted as a failure.

**Fix.** `EDQUOT` counts as a full disk. A probe that lacks file handles or memory leaves the verdict as it was.

**Test.** `TestAQuotaOrALackOfFileHandlesIsNoFailedDisk`.

**Cost.** None is known.

The same lead said that [an idle store never frees dead blob files](L27-an-idle-table-is-compacted.md).
