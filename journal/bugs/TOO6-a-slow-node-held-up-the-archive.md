# TOO6: one slow node held up the archive

Found by an independent test of the fixes to stores. [TW4's fix](TW4-a-burst-stopped-a-shipper.md) had brought it.

**How it showed.** With 20 KB/s to one node of three, the shipper stored no mark, and a backup crawled. A dead link cost only seconds.

**Cause.** A node was left only after a silence.

**Fix.** A read of a log leaves a node after 3 s if another that is not suspect has yet to be asked, and that node is asked last for a minute. The last one has all the time that it needs, and so has each in a second round.
A backup leaves its first source once a chunk has taken 30 s, if another node gives one in 3 s. Leaving without that proof would cost a thin link its shared files, since replicas share none.

**Cost.** On a link that is thin for all, a shipper spends up to 6 s in a minute on reads that it gives up, and a backup asks the other nodes for a chunk after each slow one.

**What is left.** A backup stays with its second source, however slow.

**Tests.** `TestASlowNodeIsWaitedForOnlyIfNoOtherGivesTheLog` and `TestABackupLeavesASlowNodeOnlyForAQuickOne`.
