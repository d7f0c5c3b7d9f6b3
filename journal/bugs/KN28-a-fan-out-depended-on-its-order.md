# KN28: a fan-out with large results blocked, depending on the order of its branches

Found by CI, and listed by a review of the known issues. Twenty children of 1 MB each blocked their parent if some ended before the others began.

**Cause.** A result could be kept apart, but the start and the wait that lead to it were refused once the history was full.

**Fix.** In a branch, those two steps may use a part of the reserve, for as long as the result can be kept apart (`overflow.go`).

**Left.** Any other step of a branch still blocks in a full history, and so do parallel signals of over 9 MiB in all.
To keep signals apart as well was considered, by reading, and not built. A lost race gives read signals back, a cancel lists them, and a fork adopts them,
each within one entry. With up to 256 MiB apart, each of those would first have to be spread over many entries. Other steps have effects or keys that cannot be kept apart.

**Test.** `TestAFanOutGoesOnIfSomeChildrenEndBeforeOthersBegin`.
