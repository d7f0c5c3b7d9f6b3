# A trial reported that a job had vanished

`TestAnOperationOutlivesItsCommandAndItsControllerAtEachStage` failed so once, at a load of 500 on 32 cores. The job had been popped twice of three times, seconds before the end, and was neither acked nor a dead letter.

**Cause.** It is inferred, since the disks were gone. A third pop that its caller had abandoned made a dead letter, the queue counted as drained, and the client's give-back then revived the job before the dead letters were listed.

**Fix.** After the listing the queue must still be empty, or it is drained and listed again. A job that is really gone fails the check as before.

**Test.** The same trial.
