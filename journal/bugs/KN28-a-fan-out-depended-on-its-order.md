# KN28: a fan-out with large results blocked, depending on the order of its branches

Found by CI, and listed by a review of the known issues. Twenty children of 1 MB each blocked their parent if some ended before the others began.

**Cause.** A result could be kept apart, but the start and the wait that lead to it were refused once the history was full.

**Fix.** In a branch, those two steps may use a part of the reserve, for as long as the result can be kept apart (`overflow.go`).

**The rest, in format 14.** Any other step of a branch blocked in a full history, and so did parallel signals of over 9 MiB in all. No code can continue
as new within a branch, so only an operator could end that. Such a call, commit, wait or child now fails as too large (`full.go`), and a signal that has no
room stays unread. Code that passes the error on is compensated, where it could be forked from an earlier step before. A branch that ignores such
errors is still blocked once it has used half of the reserve.

The expected failure wanted twelve signals of 1 MiB to be read, which is past the documented bound of a history. Its successor wants the error, and the signal kept.

To keep signals apart as well was considered, by reading, and not built. A lost race gives read signals back, a cancel lists them, and a fork adopts them,
each within one entry. With up to 256 MiB apart, each of those would first have to be spread over many entries. Other steps have effects or keys that cannot be kept apart.

`TestVisitsAtTheSameTimeLeaveRoomForCompensations` canceled its blocked run, and now expects the failure. It still demands the compensation.

**Tests.** `TestAFanOutGoesOnIfSomeChildrenEndBeforeOthersBegin`, `TestAStepOfABranchFailsInAFullHistory`, `TestParallelWaitsForSignalsThatOverrunTheHistoryFail`.
