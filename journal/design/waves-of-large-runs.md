# Waves of large runs

After a restart of everything, a wave of timers on large sleeping runs drained slowly, and new bookings waited for over 10 s behind it.
`workloads/wave-large.json` shows both. Its 16,700 runs of 4 to 64 KiB wake from a disk with reads of 2 ms, at second 28, and the workers are back at 31.

    bin/tidewell bench workloads/wave-large.json --nodes 3 --partitions 1 --generator-cores 0 --node-cores 3

## The limit

A wake-up takes one read of the run's row on each replica, and one of its input on the leader. That is 33,400 reads and 580 MB there.
One at a time they take 67 s, and 128 at a time 0.5 s. The leader's loop copies each input into a reply and to a socket. It spent 6.9 s of CPU
in 15 s that had the wave and 4,800 new bookings. So the loop is the limit, at about 5 s, or **8 s from the instant**.

## Where the time went

| cause | how it showed | the change |
|---|---|---|
| A fetched row of over 8 KiB was left in the block cache, and lost. | The loop made 405 reads a second, and was busy 94% of the time. Entries took 1.1 s. Each carries 1 MiB of pushes, so new bookings came in more slowly than they arrived. | [Fetched rows are kept](../bugs/KO25-fetched-rows-were-lost.md). |
| The ration held only timers. With no workers, those all fired in quick entries. | Claims then took up to 2 MiB each, and an entry did 10 to 15 MB of work. | The ration also bounds what an entry's claims take of a wave: 16 KiB for each of its rows, for each workflow. This is in format 14. |
| Claims' replies wait for the disk in one line. | Entries took 5 ms, while 20 replies waited. A new booking's claim stood behind them for 200 ms. | The ration counts that wait as part of an entry's time. |
| The usual time of an entry was learned in the stall after the restart. | It stayed at 220 ms for the whole wave, so the ration rose to 1,161. | It is forgotten once entries take under half of it. |
| The intake counted a wave's runs as a backlog. | Only a test showed it: 136 of 200 starts were held, for runs that they would have passed. | It leaves them out. |

The leader estimates from the size of recent runs how many claims the ration feeds, and logs no more than those.

## Figures

All runs had 12 cores of a shared machine with a shared disk, passed their audits, and lost under 0.1% to the host. The time to reserve is
the range of the seconds' medians while the wave drains, once the bookings from the outage are through. The second wave has 5,700 runs, and no load beside it.

| build | drained after, s | to reserve, ms | second wave, s |
|---|---|---|---|
| `f3fb8e5f` | 44.2 | 3,200 to 13,600 | 24.6 |
| that, with a prototype that keeps large rows | 11.1 | 210 to 300 | 1.5 |
| the present build without the last four changes, twice | 12.7, 15.0 | 190 to 380, 260 to 340 | 2.1, 2.1 |
| with them, in turn with those | 11.9, 12.3 | 26 to 92, 21 to 117 | 1.6, 1.8 |
| with them, while tests ran on the same disk | 12.7 | 85 to 360 | 1.8 |
| with them, and no usual time under 8 ms is forgotten, as now | 10.3 | 10 to 62 | 1.8 |

So the drain is owed to the kept rows, and the rest shortens the wait of new work.

With inputs of 4 to 28 KiB, reads of 0.5 ms, all 12 cores and 1,000 bookings a second, the wave at the restart took 13.9 s before and 5.7 s after. The next took 8.4 and 3.1 s,
beside a median of 504 and 30 ms. The prototype alone had 5.0 and 3.1 s there, and 22 ms. A wave of 50,000 small runs took 4.2 and 4.5 s without the four changes, and 3.6 and 5.1 s with them.
Each figure is one run.

## What failed

- The bound on claims gained nothing by itself: 11.2 s, and 180 to 220 ms. The ration saw quick entries and a long usual time, and rose.
- At first the ration also counted a claim's own reads. A slow disk then looked like overload, and the second wave took 2.9 s.
- At first any usual time could be forgotten. The small wave then took 5.7 s in one run, which may have been noise.

## What is left

- The bookings from the outage take one to three seconds more, in entries that wait for flushes. So does the slowest 1% in the wave, for up to a second.
- The loop still made 30 to 50 reads a second in the wave, of jobs' payloads and of inputs.
- Runs with long histories and small inputs count alike, but the benchmark cannot make them. Nothing ran at full size.
