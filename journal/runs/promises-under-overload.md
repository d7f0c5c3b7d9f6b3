# The record against the promises, under overload

An independent test recorded what clients sent and got back at `19504f61`, and checked that record.

One find, TU1, which is a delay. No round lost confirmed data or got a wrong answer.
The recorder is not in this repository. [The patch](recorder-format-14.patch) has all changes to it for format 14. *Before* is what the test before this one had made of it.

## A second reading of D100, N9 and D32

The earlier test had mended all three, and this one found N9 right as it stands. D100 and D32 still let five lies through. Both checkers were told them in the record of seed 321.

| rule | the lie | before | now | what is now demanded |
|---|---|---|---|---|
| D100 | A backup lacks a write whose answer was lost, and that was then read | missed | caught | A read of a value makes its write known. |
| D100 | A backup lacks an acknowledged start | missed | caught | Starts belong to the instant. |
| D100 | A backup lacks an acknowledged job | missed | caught | So do pushes, in the restored cluster whose work is finished. |
| D32 | A member that leaves does not save its position | missed | caught | A repeat of a record comes a whole lease after the record before it was first handled. This needs no fault, and judges all three SDKs. |
| D32 | A member handles a record twice | missed | caught | A tenure's offsets are consecutive. |
| D100, N9, D32 | The nine earlier lies | caught | caught | |

D32 was also still unsound in one place, by reading: it forbade any repeat in a round without faults, though overload can end a lease. That is gone.
The earlier lie "a backup lacks a key's write" was missed in seed 302, for a key whose writes all had unknown outcomes. It now picks a write that was known.
Still loose: D100 does not look at signals, controls or TTLs, and a TypeScript or Python member's overlap shows only if it repeats a record.

## The crowd

`--crowd` is new, with a checker of its own. `forge` caught all 14 of its lies in seed 316. Cancels, compensations and the watch are in it from seed 316 on, but for 317.
It had up to 43,000 runs and 128 partitions. A node's tables were larger than its 512 MiB in 304, 308 and 320 (1.1 to 1.8 GiB, with linked files counted twice). In the other rounds they were smaller, and with `--cold` were only kept out of the page cache.
The six cores were full, and often shared by two rounds, so no speed in these rounds means much.

## Rounds

These are the arguments of the recorder's `run`, which grew between rounds. `keelson13` is a build of `f3fb8e5f`.

| seed | command | faults | requests that succeeded | verdict |
|---|---|---|---|---|
| 301 | `301 --ext4 --partitions 48 --nodes 3 --fresh --sleepers 6000 --memory 512 --rows mixed --for 90s --pace 6` | 32 | 47778 | Held. |
| 302 | `302 --archive --instants 6 --partitions 16 --pace 6` | 27 | 29297 | Held. |
| 303 | `303 --ext4 --disk 2G --cold --nodes 3 --partitions 32 --crowd 120000 --workers 2 --pace 15 --for 100s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut` | 4 | 180732 | B18 and D2, both the harness: the crowd named routes with braces, and never eased while `cluster wait` waited for followers on full cores. Mended. |
| 304 | `304 --ext4 --disk 2G --cold --nodes 3 --partitions 32 --crowd 120000 --workers 2 --pace 30 --for 100s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut` | 22 | 158703 | **D215's rule**: a node of 512 MiB took 687. All else held. See the leads. |
| 305 | `305 --ext4 --disk 2G --memory 1024 --cold --nodes 4 --partitions 128 --crowd 100000 --pad 1500 --burst 2500 --wave 15s --rows mixed --workers 2 --pace 30 --for 80s --at-once 3 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,move,move,split,reboot` | 29 | 91135 | Held. |
| 306 | `306 --ext4 --disk 2G --cold --nodes 3 --partitions 3 --crowd 14000 --pad 60000 --burst 1500 --wave 15s --upgrade keelson13 --workers 2 --pace 30 --for 80s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut` |  |  | Void. It was sized beyond its disks, and was ended. The part that was recorded broke nothing but the demand for an audit. |
| 307 | `307 --ext4 --disk 2G --cold --nodes 3 --partitions 6 --crowd 250000 --pad 200 --burst 3000 --wave 20s --rows always --workers 2 --pace 30 --for 100s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,split,split,split` | 28 | 185336 | Held. |
| 308 | `308 --ext4 --disk 2G --cold --nodes 3 --partitions 3 --crowd 7000 --pad 50000 --burst 1500 --wave 15s --upgrade keelson13 --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut` | 20 | 50845 | D51, a false alarm: the checker took format 13 for 12. Mended. With a `raised` event added by hand at the start, as the conductor now writes it, the record holds. |
| 309 | `309 --ext4 --disk 2G --cold --nodes 3 --partitions 48 --crowd 50000 --pad 8000 --burst 8000 --wave 15s --workers 2 --pace 30 --for 80s --at-once 2 --faults pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,pause-worker,pause-client,pause,cut-user,term,isolate` | 22 | 73277 | Held. |
| 310 | `310 --shelf --nodes 4 --partitions 4 --crowd 60000 --pad 600 --burst 1000 --wave 20s --rows mixed --workers 2 --pace 30 --for 100s --at-once 3 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,split,split,split,move,move` | 15 | 73326 | Held. It has the lab's node. |
| 311 | `311 --mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --pace 10 --ext4 --partitions 24 --nodes 3 --haste 2` | 26 | 6608 | Held. |
| 312 | `312 --ext4 --nodes 5 --partitions 20 --pace 12 --deep --also vouch,vouch,left-behind,left-behind,stall-power-cut-all,stall-power-cut-all --haste 2 --python-workers` | 27 | 9430 | Held. |
| 313 | `313 --recover 2 --nodes 3 --partitions 12 --pace 10 --ext4` | 34 | 21736 | Held. |
| 314 | `314 --archive --instants 4 --typescript --partitions 24 --nodes 3 --pace 10 --haste 2 --also crowd-all` | 17 | 8276 | Held. |
| 315 | `315 --ext4 --disk 2G --cold --nodes 3 --partitions 32 --crowd 120000 --workers 2 --pace 30 --wave 15s --for 90s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,corrupt-log,old-log,old-folder,left-behind,freeze-all` |  |  | Void. The conductor panicked, since `left-behind` had no room for its copy. 319 repeats it without that. |
| 316 | `316 --ext4 --disk 1G --memory 512 --five --nodes 5 --partitions 12 --crowd 40000 --pad 2000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 90s --at-once 4 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,wipe,rewind,rewind,reboot` | 23 | 128276 | Held. |
| 317 | `317 --archive --instants 5 --nodes 3 --partitions 8 --crowd 15000 --pad 300 --burst 3000 --wave 10s --workers 2 --pace 8 --for 60s --at-once 2 --faults kill,pause,stutter,isolate,kill-all,reboot-all,split,wipe,wave-cut` | 25 | 117378 | Held. |
| 318 | `318 --ext4 --memory 512 --nodes 3 --partitions 8 --crowd 30000 --pad 1000 --burst 2000 --wave 15s --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch,vouch,vouch` | 19 | 401329 | Held, and led to **TU1**. |
| 319 | `319 --ext4 --disk 2G --cold --nodes 3 --partitions 32 --crowd 120000 --workers 2 --pace 30 --wave 15s --for 90s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,corrupt-log,old-log,freeze-all` | 14 | 92230 | Held. |
| 320 | `320 --ext4 --disk 2G --memory 512 --nodes 3 --partitions 16 --crowd 45000 --pad 8000 --burst 3000 --wave 15s --rows mixed --workers 2 --pace 30 --for 100s --haste 2 --at-once 3 --faults kill,kill,crash-loop,pause,stutter,isolate,mute,deaf,halve,one-link,drop-replies,resets,kill-all,reboot,pause-worker,kill-worker,split,split,wave-cut,wave-cut,wipe` | 49 | 159194 | Held. |
| 321 | `321 --archive --instants 2 --nodes 3 --partitions 6 --pace 4 --for 40s` | 17 | 35494 | Held. |
| 322 | `322 --bucket --instants 2 --nodes 4 --partitions 40 --pace 4 --haste 3 --for 40s` | 36 | 34797 | Held. |

The 19 rounds that count, without 303, 306 and 315, had 482 faults and 1,724,445 requests that succeeded.

## Leads

- **Memory.** In 304 a node of 512 MiB with 34 replicas rose to 687 MiB, by about 15 a second at the end, while a worker was frozen under overload. The bound of 125% is the recorder's own. 309, 319 and 320 stayed at or under 501. The recorder now keeps heap profiles at such a peak.
- **Slow after overload.** In 309 (TLS, 48 partitions, bursts of 8,000) the crowd's workers began only 55 to 200 steps a second for a minute after the last fault, and then caught up. Another round shared the cores.
- **`cluster vouch --all`**, when it leaves groups out, prints "the command has made a change, and then failed" and "(conflict, not applied)" in one error (318). Its exit code was not looked at.
- **Not tried:** a crowd with recoveries, full disks, TypeScript or Python workers, or over 128 partitions; a container's limit; millions of sleepers.
