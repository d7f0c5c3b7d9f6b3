# NY1: a cut-off lone voter goes on for about 14 seconds

An independent test of [the fix of OY1](OY1-a-drain-let-a-cut-off-lone-voter-go-on.md) found it. The manual said ten seconds. In six timed
cuts on crowded cores, a replaced process acknowledged its last lost write after 12.7 to 13.7 s. It did so before that fix too.

**Cause**, by reading. A round of `findPlace` takes 6 s. The first takes a touch from just before it for an answer, so only the second finds the cut.

**Not fixed.** No fix was tried, since there was no time left to test one. A quicker round would only shorten this part of
[CR1](CR1-a-replaced-lone-voter-went-on.md). The manual now gives the measured time.

**Test.** `make open-checks BUGS=NY1` shows it.

**Ended in format 13,** where [one replica means one node](../design/one-replica-one-node.md). The open test or check named above went with that shape.
