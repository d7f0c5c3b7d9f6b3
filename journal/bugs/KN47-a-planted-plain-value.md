# KN47: a client with a codec believed a value that was never encoded

**Found by** an independent review of security. It had a test that was expected to fail.

**How it showed.** Any token that may write could put a plain value, job, input or signal, and a client that encrypts read it as its own.

**Cause.** Plain values were read so that a codec could be turned on later.

**Fix.** All three SDKs refuse them as they refuse a value whose key is missing: a read fails, a job is given back, and a run is blocked. So a program that forgets the new option, `AcceptPlain`, loses nothing.
Counters are plain by design. Empty bytes hold no value, and are what a sleep gives and what the command line sends for a signal without a payload. A failure's message may be an operator's or the node's, and stays readable.
The letter of a failed write holds an effect that the cluster has encoded. That was at first refused too, as an independent test found (TZ1).
A replay without a client accepts plain values, since its history is a file of the user's.

**Test.** `TestAClientWithACodecDoesNotBelieveAPlantedValue`, now in the conformance suite. Older tests of turning a codec on now set the option.
