# S2: a repeated restore trusted files whose sync had failed

Found by the review of the whole system at `83aab9c`.

**How it showed.** A restore failed with an I/O error, and succeeded when it was run again. After a power cut the store was damaged.

**Cause.** After a failed sync, Linux keeps the pages in its cache and calls them clean. The second restore found the right sum, and its own sync had nothing to write.

**Fix.** A staged file is synced under another name, and gets its own back only after a success. A file with any other name is deleted and sent again. So nothing depends on a clean-up after the error, which a kill or a second error could prevent.
A repeated call also repeats the sync of the folder, which may be what had failed.

**Test.** `TestARestoreThatIsRepeatedAfterAFailedSyncSurvivesAPowerCut` in `internal/backup`, on a file system that treats a failed sync as Linux does.

**Cost.** Two renames for each file, each time that a copy is checked.

**Relatives.** A replica that resumes a snapshot trusted the files that it had in the same way, if it was killed just after a failed sync. It now writes each such file again before it syncs it, which costs that much disk traffic.
`TestARewriteSavesWhatAFailedSyncHasLeftInTheCache` covers the rewrite, but no test drives a replica through that order.

**Review.** A second reader read the change and ran the tests of `internal/backup`, which passed. No other order of faults was tried.
