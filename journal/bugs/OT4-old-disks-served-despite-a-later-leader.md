# OT4: old disks served though another partition knew of a later leader

Found by an independent test of operations. When all replicas answered, other partitions were asked only about a log with unconfirmed entries.

**Fix.** They are asked about every best log of a group without a leader, and a recovery accepts a group that is held for that. Left: only the homes of unconfirmed steps are waited for, and only 16 other nodes are asked. The cost: one more round of calls after a power cut, which a silent node delays by seconds.

**Test.** `TestALogThatIsAllConfirmedIsHeldToo` and `TestAGroupThatWaitsSinceItWasOvertakenIsAskedAbout`. The first try held the group, but a recovery still refused it.

**Later.** Since one call asks about all logs (OP3), every node is asked. A partition whose replicas are mostly still opening is waited for, up to 30 s: `TestALogWaitsAWhileForAPartitionThatIsOpening`. One that is down is still not, since the loss of any partition would then stop all others after a power cut.

**What has no fix.** All replicas answer after a power cut, no step is unconfirmed, and another partition is down. In one story the disks
are current. In the other, every disk that had a later leader's writes was put back, and the silent partition had heard from that leader.
Nothing that answers differs. In the first story, a wait or a refusal stops a whole and sound partition for as long as an unrelated one
is down, which may be for good. In the second it saves nothing, since the writes ended with the disks that were overwritten, and a
write that only a client had heard of would stay unnoticed even so. That story is outside the assumption about a minority of disks.
For a refused step, see [KN18](KN18-a-refused-step-came-back-by-itself.md).

"old disks wait for a silent partition that knows of a later leader" (a test until format 13) shows what is left, and is expected to fail.
