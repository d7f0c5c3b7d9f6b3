# GG2: on a slow disk, the first `cluster vouch --all` broke off

Found by a second reader of the fix for lead 46 (in [E2](E2-a-vouch-that-gives-up-a-move.md)), on real processes. That fix had caused it.

**How it showed.** With syncs of 0.8 s, the command said "not every replica was reached, so run it again". The second try worked, and nothing was lost.

**Cause.** A node now saves its identity before it vouches for the directory, which takes three syncs. The call to it still had the 2 s of a plain question.

**Fix.** That call has 10 s.

**Test.** `TestAVouchForAllWaitsForANodeThatIsSlowToSaveIt` fails without the fix. The script that first showed the bug now passes.

**Cost.** If a node freezes during the command, the error comes after 10 s and not 2 s. With syncs of over 3 s, the command must still be run again.
