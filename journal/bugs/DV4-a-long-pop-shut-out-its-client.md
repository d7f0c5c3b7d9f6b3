# DV4: a pop that passed a limited backlog shut out its client's other commands

An independent test of limits found it. A job of another queue lost its lease.

**Cause.** An entry stops at an unfinished pop, which then stood first again, in its client's line or among the polls.

**Fix.** Such a pop moves to a line of its own. While polls are left out, any of them may go first. No entry is applied differently.

**Test.** `TestAPopThatPassesALimitedBacklogHoldsUpNothingElse`.
