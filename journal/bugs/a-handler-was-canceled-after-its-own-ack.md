# A handler was canceled after it had acked its own job

An independent test of the TypeScript SDK saw it once. It then showed in all three SDKs. Whatever a handler did after its ack was cut
short at the next extension, and was never done again, since the job was gone. Even the transaction with the ack could end in doubt.

**Cause.** The consumer took the refusal of that extension for a lost lease.

**Fix.** The client notes its own commands that ack or release a job which is being handled. After a refused extension the consumer waits for
their answers, and cancels the handler only if none has applied. An ack from another process, or in Go and TypeScript from another client, still cancels it.

**Test.** `TestAHandlerThatHasAckedItsJobGoesOn`.
