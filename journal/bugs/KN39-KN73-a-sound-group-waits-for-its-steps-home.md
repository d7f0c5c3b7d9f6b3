# KN39, KN73: after a power cut, a sound group waits for the home of a step

Found by a review of the waits that [L32](L32-a-vouched-site-repeats-a-request.md) added.

**Why it has no fix.** All of a site's replicas answer, one has an unconfirmed step, and the step's home has no majority. Three stories
look alike. In the first, nobody else ever had the entry, and any choice is right. In the second, it was acknowledged, and the one
follower that had it is back with an old disk: to drop it loses a write, though only a minority has failed. In the third, a later leader
refused the step, and both followers have old disks: to keep it gives the step effects twice. Only the wait is right in all three.
It needs no operator once home's nodes are back, and a home that is gone for good needs a recovery in any case.

**In a split** it is the same wait, with the new half as home. One copy of that is closed and one is empty, so a majority is missing.
The test had avoided this case. `TestAnOldHalfBesideAnEmptyDiskElectsOnceItsStepsHomeOpens` shows that the wait ends by itself.

**Not tried.** The item also names waits after a vouch beside a rival history or a removal. An operator is at work in those already.
