# FW7: a refund overtook the outbox of a detached child that its parent had waited for

Found by an independent test of the fix of WF19. The parent took back a deposit that had not arrived yet.

**Cause.** Only a member of the parent's scope stayed for its messages. A detached child is none, and nor is an existing run that a start has used.

**Fix.** A run's end says what it has left under way. A wait that takes such an end adds a remnant to its own scope, which asks until
that work is over (`remnant.go`).

**Rejected.** To hold back the end itself would delay every result while some third partition is down.

What the detached child's ended descendants have sent is waited for too. Each tells the scope above whether it still has such work.
Descendants that are still going are not waited for, since they may need the asker's room.

**Tests.** `TestACompensationWaitsForWhatADetachedChildsDescendantsHaveSent`,
`TestACompensationWaitsForTheOutboxOfADetachedChildThatWasWaitedFor`.
