# A review of the tests that changed with format 6

These verdicts come from reading each change beside the test that it replaces. The reader wrote none of them.

| test | verdict |
|---|---|
| L32's open test | As strict about the replaced entry, on whole nodes, and it adds that a sound entry is kept. It no longer makes the second attempt at a third site, which adds nothing once the first stays away. |
| ZZ1's | The same story and demand, and three more. Each leap passes the real rule, so a fast clock is refused and mended. That is the new promise. |
| ZZ1b's | Stricter: both recoveries must also pass the last version from before them. |
| The other stories of `leap_test.go` | They now have checked clocks. Those with fast clocks are repeated unchecked, and those with slow ones are not. That is weaker, as the promise is: an heir now waits for a slow clock. `TestARecoveryThatTheLayoutCountsNeedsNoRightClock` has outlived its name. |
| QQ1's | It takes a refusal where the old one wanted the key gone, which no rule can give. It covers six more ways to go by the key. It adds an election, so a leader that sleeps within its term is not covered, as its journal entry says. |
| `TestTheLayoutRecordsHowFarEachHeirLeaps` | As strict for what is left. The mark must still never fall. |
| `partition/heir_test.go` | As strict. The one answer that changed now refuses more. |
| `recoverFrom` | Equal. It gets the same leap of 2⁴⁰ by another argument, and no demand changed. |
| K6's | The demands are the same. Their stories now confirm the kept records, so they no longer forbid sending a reader back over unconfirmed ones. That is W5's stated cost. W5's own test is stricter. |
| The simulator's readers | As strict for a reader with epoch and provenance. One without may be refused more than once, but only after an override, and each time with a later epoch. |
| `TestAScrubDoesNotCostAGroupOfTwoItsMajority` | As strict. Only the fault is made sure of. |
| `TestOnlyACallWithTheSecretOfALinkIsBelieved` | Stricter: the old test's forged call is refused whatever the certificate. No test plays PY5 on whole nodes. |
| The trial of an upgrade | Stricter, with a real old build. But its made-up format changed every entry, so replicas that switched at different entries differed at once. Now they differ only where the formats do. |
| `TestAnOlderProgramStopsAtANewerFormatAndHarmsNothing` | As strict. It restarts the node sooner, while the raise's entry is still in the log, and its last case covers a later start. |
| `TestDataOfAnOlderFormatIsRefusedAndLeftAsItIs` | It leaves out only the backup of format 1, which must now restore, and also checks the error's advice. |
| The fuzzer's leftovers | As strict. It leaps only while that ends turns, and then demands the same empty tables. |
| The fuzzer's "stuck" check | It was weaker. A run that waits for children passed on the view's own count of them, while any unrelated run lived, and the drain then terminated it. So a wait that nothing would end could go unseen. The drain now leaves such runs alone, and demands that their waits end. |
| `newSilentHome` | As strict. It also copies the second follower's disk, while that is stopped. The older tests never put that copy back, and their stories and demands are the same. |
| `heavy_test.go` | The same seeds and checks, each in a process. |
| The mutants' hunt | As strict. A saved seed that misses falls back on all 500, and a catch must still pass without the bug. As before, a mutant's time-out counts as a catch, which a low priority makes likelier. |
| `.ci/run` | Every stage is kept, and so was every seed below 38 cores. From there on it left out heavy seeds from 4 up. It also passed if a stage's verdict was never written, as on a full disk or if its shell was killed. Both are mended. Only `open-bugs` and real processes now run without the tag `keelson_invariants`. |

## Later changes

| test | verdict |
|---|---|
| The fuzzer's `disturbTwin` | Stricter. Evictions have dice of their own, so each seed keeps its commands, flushes and restarts. But equal digests no longer prove that objects' rows are equal. Those are compared only when a trial ends. |
| The fuzzer's `endRuns` | Stricter. It terminates fewer runs, and all must end within as many rounds. Its drain no longer tries a termination of a run that waits for children. |
| `mutants/tight.go` | Stricter. It adds two limits, and changes none. |
| `TestATypeScriptMemberThatLeavesAfterALongTurnHoldsNoStream` | Stricter. The thread's sync now always comes late, and the test no longer goes on after 10 s without it. It fails if the member leaves without `renewalsEnded`. |
| `TestATypeScriptMemberThatIsStoppedSavesItsPositionsThoughItsThreadCannotConnect` | As strict, with the same lease, patience and demand. It fails without the member's own sync before that wait. |
| "only an SDK that is too old is refused" (a test until format 13) | Stricter for format 5, which now also writes at once. **Weaker for format 1**, as the promise now is. A client that reads for a second and then writes had to be refused, and is now let in. The first worker had to be refused, and now workers are tried until one is, while the others may play their runs. So it would pass if most of them got in. The gateway's own test has the rule of 200 ms, but nothing shows how often a real worker is that quick. |
| `TestAnOldHalfElectsThoughACopyOfItsStepsHomeIsClosed` | As strict about its bug: it fails if one closed copy has a veto again. Its set-up now rules out a disk that does not know its slots. With such a disk the old half waits for the closed copy, though all of its own replicas run. This test no longer meets that case, and does not show that the wait ends. |
| `TestASignalThatDoesNotFitInTheHistoryIsKeptForTheNextGeneration` | As strict for the new rule. It still checks all 13 waits and the kept signal, and adds that no failure is recorded. The wait after the join is gone, since the branches no longer end. |
| `TestWaitsLeaveRoomForACallThatIsUnderWayBesideThem` | It was weaker. It took any answer without an event for a withdrawn wait, and so could pass with a history that was not full. Now each wait must have its whole signal or be gone, and the first ones must have theirs. |
