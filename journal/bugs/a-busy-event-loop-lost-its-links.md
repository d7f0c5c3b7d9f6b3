# A busy event loop lost its links, and redialing kept it busy

**What was seen.** Once, beside a second suite, 30 of the 132 cases of `TestACallUnderWayKeepsItsKeyThroughADeploy` that have a TypeScript worker made no call in three minutes.
All of those workers live in one process, each with a client of its own.

**Wrong guesses.** A rebuild of `dist/` under the test: the process had started, answered and passed 102 cases, and it loads no code later. Dozing leases, or the sharing of partitions: with three
partitions nothing is shared. Runs that were paused for killing their workers: none was, in the failure that we forced.

**How we knew.** We ran that process beside a busy loop on one core. With about a fifth of the core, the test took 143 s in place of 24, and the process dialed 4,827 times in place of 575, and used 29 s of CPU in place of 7.
With a tenth, 18 cases failed with the same messages. So being slow made it work four times as hard. Nearly all of its connections were ended either by the node, or as the losers of a dial.

**Causes.** Both are in the release of format 5.

- A link pinged at every sixth beat of a 200 ms timer. A timer fires at most once in a turn of the event loop, so with turns of over 433 ms six beats outlast the 2.6 s for which a node waits, though the loop is never blocked for long.
- A dial tried the next node after 200 ms by the clock. It takes several turns, so a slow process dialed all three nodes each time.

**The fix.** A link pings by the clock, as soon as the next beat would be too late. A dial counts its 200 ms in five ticks. Two rounds, side by side, each process with about a sixth of a core:

| | dials | CPU, s | the test, s |
|---|---|---|---|
| before | 2,976 and 2,625 | 14.8 and 11.1 | 94 and 67 |
| pings by the clock | 1,405 and 879 | 11.8 and 6.5 | 86 and 48 |
| and dials in ticks | 834 and 548 | 12.3 and 5.7 | 85 and 41 |

`connection.test.ts` tests the pings. The ticks have no test of their own. A process whose turns take seconds still loses its links and its leases, as it must.
The first failure's process was not traced, so that this was its cause is inferred.
