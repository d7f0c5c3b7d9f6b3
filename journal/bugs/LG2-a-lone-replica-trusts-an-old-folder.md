# LG2: a lone replica served an old folder

Found by an independent test. A witness of another folder counted as none.

**Fix.** A lone voter then waits for that folder, or for a vouch.

**Test.** `TestALoneVoterWaitsIfAnotherFolderHasRunOnItsMachine`.
