# UB1: under a full limit, a signal or an inner race could not decide a parent's race

Found by an independent test of [the fix of TY17 and TY18](TY17-TY18-time-outs-without-room-were-lost.md), by reading and then on real processes.

**How it showed.** A parent raced its child, a signal, and a branch that stood before a child's start or `run.Now()`. The signal was read, and
37 to 40 of 40 parents hung with their children. A sleep in an inner race did the same.

**Cause.** The step that needed room overtook the win, and took the parent from its worker until further news. That was put off only beside a branch
whose last event was a time-out.

**Fix, in format 14.** It is put off beside any branch that is between two steps, whatever came before. Calls and commits had that rule already.

**Wrong guess.** The last repair turned this rule down for its cost, and tried to tell from the last event which branch might win. Any may.

**Cost.** A branch that has ended looks the same. So a parent without room, in a fan-out with a finished branch, stays in its worker and repeats a value,
a child's start or a branch's first step for up to five seconds after each piece of news. It goes on at once when it gets room. This was not timed.

**Left.** A worker that takes longer than those five seconds between two branches' steps.

**Test.** `TestARaceIsDecidedWithoutRoomWhateverEndsItAndStandsBesideIt` has six endings, and seeded steps beside them in seeded orders.
