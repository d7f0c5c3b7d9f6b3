# KN22: a key was read after its TTL if its leader's machine had slept

This was left over from QQ1, whose fix marked only a new term. A leader now says in its entries that its wall clock has leapt
ahead of its monotonic one, and reads wait for such an entry. `TestAKeyIsNotReadAfterASleepThatASlowClockHides` covers it.

A leader whose clock is set forward looks the same, and withholds keys with a TTL until the clocks agree.

A leader with the slow clock still served the key until it next read the others'. It now reads them before its next entry:
`TestAKeyIsNotReadJustAfterASleepOfTheLeaderWithTheSlowClock`. A follower that had slept could be elected, and claim to have counted
all of the time. It now looks for a leap since the last entry arrived: `TestANewLeaderKnowsWhetherItHasCountedAllOfTheTime`.
