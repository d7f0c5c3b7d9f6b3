# OP2: a returning node deleted given-up writes

Found by an independent test. Nobody judged a replica that had moved away, or entries past its commit index.

**Fix.** A folder goes only if its group has a leader, and no vouch or recovery lies between them, or a leader has cleared it. That costs disk space.

**Test.** `TestWritesThatAVouchGaveUpAreKeptThoughNoLeaderCanShowThat`. The moved replica was tried only on real processes.
