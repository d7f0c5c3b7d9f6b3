# An evicted connection went on reading until it was closed

Found by reading the lobby's code.

**How it showed.** In a test whose connection is slow to close, one that the lobby had evicted read 10 MiB more, and none of that was counted.

**Cause.** An eviction stops the counting at once, but closes the connection from another goroutine. Under a flood that may wait long for its turn.

**Fix.** The eviction also marks the connection, and its next read fails.

**Test.** `TestAConnectionThatIsEvictedReadsNoMore`.

**Cost.** One atomic load for each read.

**Relatives.** A read that is already under way still returns, which is at most one buffer.
