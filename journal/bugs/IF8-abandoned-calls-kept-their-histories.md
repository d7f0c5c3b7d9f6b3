# IF8: each hung attempt of a Python call kept its run's history in the node

Found by an independent test of the interfaces. A node that counted 6 MiB for its clients held 280.

**Cause.** The goroutine of an abandoned attempt waited for its result, and referred to the whole activation. That was counted only until the run's main line had ended.

**Fix.** The goroutine ends. A stand-in, which has only the step's name and key, keeps the call's slot and takes a late success.

**Wrong guess.** To go on counting the history would have let one hung service fill the node's pool.

**Test.** `TestAnAbandonedCallLetsGoOfItsRunAndItsLateSuccessCounts`.
