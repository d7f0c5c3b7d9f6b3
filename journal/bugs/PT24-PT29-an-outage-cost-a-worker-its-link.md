# PT24, PT29: a dead partition cost a Python worker all its leases

Found by an independent test of the Python SDK. Frames about requests piled up behind a commit's read, and blocked the link's reader. The node also took itself for cut off when four random keys all lay in dead partitions.

**Fix.** The reader handles those frames itself. The node asks every partition before it hangs up.

**Test.** `TestABranchThatIsBusyDoesNotHoldUpItsLink`, `TestANodeAsksEveryPartitionBeforeItTakesItselfForCutOff`.
