# The conformance suite swamped its own subjects

**How it showed.** On four crowded cores, 25 cases of `TestACallUnderWayKeepsItsKeyThroughADeploy` failed, all with TypeScript in them. Their runs had lost five or six leases and were paused.

**Cause.** The tests began all of their cases at once, which are hundreds, each with clients and workers of its own in one shared process. That has one thread in TypeScript and Python, and also answered each case's polls.
It fell seconds behind, so its leases rightly ran out. No case is about that.

**Fix.** A test runs 24 cases at a time. Every case, fault, limit and check is as before. The stories, the deploys and the kills took 142 s and 406 s of CPU together on four cores, and a story failed.
They now take 89 s and 312 s, in one run of each.

**Beside it.** `TestThePythonGuidesProgram` compared all output under `-X dev`, where asyncio tells of any callback that takes 100 ms. That one kind of line is now left out.
