# BB3: after a rollback, a signal that did not decode blocked a run

Found by a tester of the clients, on real processes.

**How it showed.** A worker with version 1 was killed in a call of a parallel step, and the deploy was rolled back. A malformed signal that was sent afterwards blocked the run, where it should have been set aside.

**Cause.** The worker assumed that the lost one might have decoded the signal and begun a call, even if the wait had only just ended.

**Fix.** In both SDKs that doubt holds only for a wait whose event came with the activation. No former holder has seen any other.

**Test.** `TestAfterARollbackASignalThatTheNewerWorkerCannotHaveSeenIsSetAside`, and the last test of `rollback-branch.test.ts`.

**A wait that was open.** At first the run was still blocked if the wait had ended before the claim, as when it was open while the newer worker was lost. The history did not say whether that worker saw the signal.
A mark in the event would not do, since another newer worker may claim the run afterwards, act on the signal and be lost too. So the run counts the events that are recorded while nobody holds it,
and an activation says in `seen_by_newer` how much of the history any holder with a higher version can have seen. Both SDKs set aside a signal beyond that.
`TestAfterARollbackASignalForAWaitThatWasOpenIsSetAside` failed without this, and `rollback-branch.test.ts` has its twin. `TestAnActivationSaysHowMuchNewerHoldersHaveSeen` checks the count.

**Cost.** Two fields in a run's row, and one in an activation. A signal that came while the lost worker still had its lease blocks the run as before, since that worker may have acted on it.
