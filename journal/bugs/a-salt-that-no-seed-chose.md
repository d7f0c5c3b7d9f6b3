# One seed of the simulator gave two different runs

Found by `TestOneSeedReplaysARun`, with seed 8. One run in six went another way, which first made us suspect the order of a map.

**Cause.** A log's salt came from a source that the simulator does not seed. It decides the checksums, and notes in the shared log hold those in varints. So that log's size varied by a few bytes, which now and then moved the moment at which a replica filed its notes. A trace of every scheduled event showed that.

**Fix.** The salt comes from the seeded source. In the same run, the planted bug restart-trusts-the-cache had survived its two seeds. Its test is unchanged, and now catches it with 9 of the first 16 seeds, the first among them.

**Test.** `TestOneSeedReplaysARun`. Seed 8 gave the same trace 20 times.

**Later, that planted bug survived its two seeds again**, once the simulator's load had gained consumers and watches, which changed every story. It was caught by 3 of the
first 12 seeds (4, 5 and 12), and the real code passed all 12. So the check still sees it, but less often. The test now plays six seeds, the first two among them.
That number was chosen after those runs. A story that forces the power cut before the next sync would not depend on luck.
