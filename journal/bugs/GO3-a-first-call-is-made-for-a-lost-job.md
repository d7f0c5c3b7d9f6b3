# GO3: A run's first call is made for a popped job that another consumer has already acked

Found by a test of the Go worker from outside. A first call was made for a job that another consumer had acked.

**Cause.** Any refusal passed for that of an ack, a join forgot its arms' jobs, and a call that was put off passed for begun.

**Fix.** Only a lost lease counts as such a refusal, a join takes the jobs over, and a put-off says `not_begun`. Opening the call
only once it has a slot would have held that slot through a commit. TypeScript now has the same rule.

**Test.** `TestNoFirstCallBeginsForALostJobWhateverCameBetween` has the first two cases.
