# UF2: a rebuilt giver was outvoted by its former copies

Found by an independent test of the rule for ties, on real processes.

**How it showed.** Three of five replicas had copied a wrong leader. That was rebuilt from the right one, stopped as damaged at the next comparison, and so on every 5 s.

**Cause.** A copy votes against its own giver, and knows givers by node. So the new member was taken for the one that had given the wrong state.

**Fix.** A copy has that vote only if the giver's digest shows that its own state cannot have come from a snapshot since all last agreed. Digests already said so. Otherwise it is a tie, which deletes nothing.

**Test.** `TestARebuiltGiverIsNotOutvotedByItsFormerCopies`.
