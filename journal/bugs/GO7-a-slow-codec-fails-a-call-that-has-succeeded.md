# GO7: A slow payload codec makes a call that has succeeded fail with a time-out

Found by a test of the Go worker from outside. A call that had returned at once failed with a time-out.

**Cause.** The codec ran on the attempt's clock.

**Fix.** The clock stands still in a codec, and stops when the user's function returns.

**Test.** `TestASlowCodecTakesNoneOfAStepsTime`.
