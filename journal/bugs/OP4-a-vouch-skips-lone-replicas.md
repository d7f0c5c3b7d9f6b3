# OP4: lone replicas missed the leap of a vouch

Found by an independent test. They went on once the directory answered, and their own vouch then did nothing.

**Fix.** They wait for a vouch that is under way, and leap at a late one. They still serve without a leap until it comes, and a restart in between loses it.

**Test.** `TestALoneVoterThatHasGoneOnStillLeapsAtAVouch`.
