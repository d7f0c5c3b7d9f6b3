# CL10: In Go, one passing error of the payload codec replaces a failure's message for good

Found by a test of the clients from outside. The history, the code and the result all had a stand-in for the message.

**Cause.** `sealText` swallowed the codec's error, also for failures that are recorded.

**Fix.** That error now blocks the run, or fails the request, as it does for a result. The reason for a block and a job's last
error still get the stand-in, since a run and a job must be given back while the codec is down.

**Test.** `TestACodecThatFailsOnceCostsNoFailureItsMessage`.
