# The conformance suite swamped its own subjects

**How it showed.** On four crowded cores, 25 cases of `TestACallUnderWayKeepsItsKeyThroughADeploy` failed, all with TypeScript in them. Their runs had lost five or six leases and were paused.

**Cause.** The tests began all of their cases at once, which are hundreds, each with clients and workers of its own in one shared process. That has one thread in TypeScript and Python, and also answered each case's polls.
It fell seconds behind, so its leases rightly ran out. No case is about that.

**Fix.** A test runs 24 cases at a time. Every case, fault, limit and check is as before. The stories, the deploys and the kills took 142 s and 406 s of CPU together on four cores, and a story failed.
They now take 89 s and 312 s, in one run of each.

The clients of cases that had ended also lived on, and pinged, or dialed a proxy that was gone. They are now closed.

**Stalls.** The tests of a link that stalls gave each SDK 20 or 30 s by the clock. But the SDKs count silence in beats, on purpose, and those stretch when a process is starved. On crowded cores TypeScript made the same three tries in all of
six runs, and took 22 to 24.3 s where 19 are due. The limits are as before, but no longer count the time by which a request that does nothing is late, if that is over 10 ms. A try too many still fails on a quiet machine.
A bound of six tries was refused as looser.

**Not mended.** With several suites and builds on the same four cores, and a load of over 200 on the machine, more failed: connecting within 10 s, TypeScript's leases of 2 s in `blockAfter`, and Python's prefetch tests, which need three
reads in a row within 50 ms of their claims. Those limits are the product's own. The cold start of TypeScript's renewing thread was a wrong guess: its first renewal takes 50 ms of CPU, and later ones 12.

Of two whole runs on four cores after these changes, one passed. In the other, `blockAfter` lost 4 of its 16 jobs, while all of the first tests were starting, and its node logged no slow entry. The cause was not known.
It was [found later](typescript-lost-leases-on-starved-cores.md), and the cold start was part of it after all.

**Beside it.** `TestThePythonGuidesProgram` compared all output under `-X dev`, where asyncio tells of any callback that takes 100 ms. That one kind of line is now left out.

**The lossy stories.** On starved cores `changing-code` gave up waiting in Go and in TypeScript, and other lossy stories took up to 386 s. The proxy is to lose the first reply to each command, and does so by cutting the link. But it counted only
the first of the replies that arrived together, so the others were lost again and again, and each command cost a dial of its own. Workers add renewals by the clock, so slow dials can fall behind for good. It now counts every reply that it drops.
Each command still loses its first reply, but there are fewer cuts in all. With 400 ms added to each dial, 3 of 6 plays had not ended after 130 s, at the line where Go's had failed; now all 6 end in 46 to 63 s. With 200 ms, 33 to 38 s became 23 to 27 s.
The stuck run was still blocked with the old code's panic. That the new worker's claims were merely crowded out was not traced.
