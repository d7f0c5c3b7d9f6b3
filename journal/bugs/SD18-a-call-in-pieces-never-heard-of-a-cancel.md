# SD18: a TypeScript call that computed in long pieces never heard of a cancel or a terminate

A test of the SDKs from outside blocked for 2.5 s between awaits. The call charged after its successor's refund.

**Cause.** The node dropped the silent link, and a new one took more turns of the loop than it lived. The watch's clock left blocks out, and the renewer's thread never asked about the run.

**Fix.** That thread asks for each call while the loop is held up, and the watch counts all time. Counting all time alone was rejected: no call could then block for ten seconds.
The thread is told of a call before its code begins, since the first piece may be the long one. That costs one message between threads for each call.
On two cores, 20,000 empty calls took 116, 116 and 121 µs of the worker's CPU each before, and 128, 148 and 117 after, in turns.

**Test.** "a call that computes in long pieces hears of a cancel", and of a terminate.
