# A slow payload codec made dead letters that no handler had seen

With a lease of 2 s and a codec of 3 s, a job used up its attempts. The lease was extended before and after the codec, but not during it.

A prototype added a second keeper for that stage. One keeper from the pop on is shorter, and serves `Pop` and `PopFrom` too. In TypeScript the
codec blocks, so the thread keeps the lease. A pop in a transaction is decoded when its answer is taken, and has no keeper.
