# KO9: a call was made for a job that another consumer had

A reading of the workers found three ways, and tests then showed each. The month was played by a proxy.

| cause | fix | test |
|---|---|---|
| The loss of one job excused its whole batch. | Only the jobs that a failure names are excused. The rest are held until the next pop, so a loop that gives up a batch does not fail its next one. | `TestALostJobExcusesNoOtherOfItsBatch` |
| A lapse is marked for 30 days. After that it was taken for the run's own ack. | A lease that has ended is lost if the pop and the latest call are 29 days old. | `TestAfterAMonthALeaseThatHasEndedIsNotTakenForTheRunsOwnAck` |
| Go confirmed the leases before its wait for the pace and its observer. | It confirms them after those too. | `TestNoCallBeginsForAJobThatWasLostWhileItWaitedToBegin` |

**Cost.** A run that acks in a call's code, and makes its next call 29 days later, gets one needless `lease_lost`. To keep marks for as long as runs live would spare that, but needs a bound of its own.

**Left.** Nothing says which job a call is for. Code that is told of a job's loss and still makes a call for that very job is not stopped.
