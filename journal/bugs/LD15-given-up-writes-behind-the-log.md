# LD15: given-up writes were deleted once the log was truncated

Found by an independent test. What a leader could not judge counted as harmless.

**Fix.** Such a member keeps its folder, which costs its disk space.

**Test.** `TestWritesThatAVouchGaveUpAreKeptThoughNoLeaderCanShowThat`.
