# PT6: a busy Python watch failed as truncated

Found by an independent test of the Python SDK. The cursor of a page that was cut moved only the partitions of its changes, so the others fell out of the window.

**Fix.** A partition with no change left in the page takes the position that the poll has reached.

**Test.** `TestAPageThatIsCutMovesThePartitionsThatHaveNoChanges`.
