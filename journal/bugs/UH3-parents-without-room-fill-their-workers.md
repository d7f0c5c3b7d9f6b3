# UH3: parents without room fill their workers

An independent test of [UB1's fix](UB1-only-a-time-out-could-win-without-room.md) found this cost of it. It is open, and `make open-checks` shows it.

**How it shows.** 2,000 parents under a full limit, each in a fan-out with a finished branch, woke together at a worker with a `MaxRuns` of 200. For 50 s, runs that had room took up to 4.6 s, and not 10 ms.

**Cause.** Home cannot tell a branch that has ended from one between two steps, so it spares each such parent for 5 s.

**Why the fix stays.** Without it a parent and its child can hang for good. To end both, a worker would have to say that a branch has ended, which is a change to all SDKs. That was not tried.
