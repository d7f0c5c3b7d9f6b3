# BB3: after a rollback, a signal that did not decode blocked a run

Found by a tester of the clients, on real processes.

**How it showed.** A worker with version 1 was killed in a call of a parallel step, and the deploy was rolled back. A malformed signal that was sent afterwards blocked the run, where it should have been set aside.

**Cause.** The worker assumed that the lost one might have decoded the signal and begun a call, even if the wait had only just ended.

**Fix.** In both SDKs that doubt holds only for a wait whose event came with the activation. No former holder has seen any other.

**Test.** `TestAfterARollbackASignalThatTheNewerWorkerCannotHaveSeenIsSetAside`, and the last test of `rollback-branch.test.ts`.

**Cost.** None.

**Still open.** One case is left. If the wait has ended before the claim, as when it was open while the newer worker was lost, the history does not say whether that worker saw the signal. To set it aside could lose a call, so the run is blocked. The message now names the version that frees it.
`TestAfterARollbackASignalForAWaitThatWasOpenIsSetAside` shows it, and is expected to fail. The partition knows whether the run had a holder when the wait ended, so a fix would record that in the event, for both SDKs to heed. No code was tried.
