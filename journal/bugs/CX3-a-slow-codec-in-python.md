# CX3: in Python, a slow codec failed a commit, and let a popped job's lease run out

An independent test of the SDKs found it.

**Cause.** The codec's time counted as the step's. A pop neither kept nor checked its lease while it decoded.

**Fix.** An attempt's clock stands still in the codec, which costs two small frames for each use. The consumers' thread extends a popped
job's lease meanwhile, and the pop checks it afterwards. So a client with a codec starts that thread at its first pop.

**Test.** `test_a_slow_codec_does_not_use_up_the_time_of_a_commit` and `test_a_pop_keeps_its_lease_through_a_slow_codec`.
