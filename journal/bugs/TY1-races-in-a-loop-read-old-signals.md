# TY1: races in a loop read the same signals in every round

Found by an independent test of the fix of KN1. A watchdog that lost a race in each stage read all earlier heartbeats again, until the
history was full. A count of signals within a window counted those of earlier windows.

**Cause.** A loser gave back every signal that no call, commit or start followed. But to wait again is also to act on a signal.

**Fix.** A loser keeps the signals after which it began a wait or a sleep before the winner's last step ended (`give_back.go`).
For that, every wait in a branch records when it began, which costs 7 bytes.

**Rejected.** Giving back the last signal in any case still counts one twice. Going by the time of the WIN step brings KN1 back:
a worker that comes after both signals may open the loser's next wait first.

**Test.** `TestALoserKeepsTheSignalsAfterWhichItWaitedAgainInTime`.
