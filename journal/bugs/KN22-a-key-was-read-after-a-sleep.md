# KN22: a key was read after its TTL if its leader's machine had slept

This was left over from QQ1, whose fix marked only a new term. A leader now says in its entries that its wall clock has leapt
ahead of its monotonic one, and reads wait for such an entry. `TestAKeyIsNotReadAfterASleepThatASlowClockHides` covers it.

A leader whose clock is set forward looks the same, and withholds keys with a TTL until the clocks agree. Two cases are left.
A leader with the slow clock serves the key until it next reads the others', and a follower that has slept may be elected.
