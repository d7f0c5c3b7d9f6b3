# W13: an operator's command gave up when one node could not tell its outcome

Found by `TestAClusterGrowsFromOneNodeToNineAndShrinksToThreeUnderBookings`, once, in a whole `make test`.

**How it showed.** One of six `cluster remove` commands exited with 3, an unknown outcome, while the directory was moving to other nodes. The answer was true, but most of the command's time was left.

**Cause.** Each address gets a share of the time. A node that was silent for its share was followed by the next. One that answered in time that it had lost the directory, and could not tell the outcome, ended the command.
This is from reading the code and the log. The failure of the whole test did not come again.

**Fix.** Such an answer now counts like silence. The next node gets a copy with the same id, [which applies at most once](J6-a-late-copy-of-a-command.md). If no node can tell, the outcome is still reported as unknown.
A founding, a refusal, a vouch for all and a recovery still end at once, since their nodes say how to go on.

**Test.** `TestACommandGoesOnToTheNextNodeIfOneCannotTellWhetherItApplied`.

**Cost.** Without a directory, a command may use its whole time-out before it fails.
