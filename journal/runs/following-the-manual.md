# Following the manual as a newcomer

A model that had read the manual, and had not written it, typed its commands against real processes of format 8 on one machine. It changed only the ports.
It had also opened the two guides' example programs and `tools/python`, which the pages point to.

| page | what happened | what was changed |
|---|---|---|
| README | The first workflow ran as printed. `make demo` and `make test` were not part of the trial. | It now says that the tests install programs. |
| Tutorial | Every command printed what the page says. | Nothing but wording. |
| Python tutorial | **It failed when done straight after the Go tutorial.** Both used one folder and the id `order-1`, so the start got `already_exists` and the signal `run_ended`. The test of the pages deletes the folder between them, and so could not see this. The page also did not say that `tools/python` needs micromamba. | It has a folder of its own, with which it ran as printed, and it names micromamba. |
| Select and updates | One carrier won and four lost. The page used `accept`, `withdraw` and `loads` without showing them, and did not say how to run the program. | It shows both. |
| Search | Tags, counts, the dry run and the bulk cancel gave the right runs. The page did not say how to run the program, nor that the command returns before the action is over. | It says both, and names `bulk await`. |
| After a power cut | See below. Each step did what the runbook says. | Nothing but wording. |
| Upgrades | The page raised the format to 6 and the command's help to 2, neither of which a release has. | Both say 8. |

**The power cut.** Three nodes with four partitions had 30 open orders of two lamps each, from a stock of 500. All processes were killed, their witnesses were deleted, and two nodes were started again.
That imitates a reboot, but drops no unsynced write. The status named the vouch, and the vouch gave all five groups a leader. An order that was then paid was paused with a key in doubt, and the release freed it.
All 30 orders completed, and 440 lamps were left. Removing the dead node was refused until a fourth had joined, as step 7 says.

**One mistake of the trial's own.** Its script ran `cluster init` in the instant in which it started the nodes. The command failed at once with "connection refused", whereas `cluster wait` waits for a node to start.
A person who follows the page is not that quick, so this was left as it is.

**Reading found two false sentences.** The guide for users of Temporal said that there is no Python SDK. The guide to children said that parents which fill a limit wait for ever, though they now make room.

## After the cut to 63,300 words, at format 13

A model that had written none of the cut compared the README and the pages under `docs/` with their text at `0e9c1ae0`, and looked up its doubts in the code.
For `cli.md` it compared the help texts. It then followed the new pages with real processes of `fe8b2afc`, on one busy machine.

**The comparison found no lost step of an upgrade, and no lost runbook.** It found these faults, which are mended:

| kind | what |
|---|---|
| wider than the product | JSON counted as the same in any spelling, though under an idempotency key that holds only up to 256 KiB. "Every node checks tokens while the directory is down" no longer said that none can be revoked then. "After a power cut there is nothing to do" had lost its exception for one replica. The archive's 30 s stood without their condition, as they had before. |
| a promise gone | A backup that has a write has all that were acknowledged before it, in any partition. Without that, "so it never has half of a step" did not follow. |
| misleading | The table of types said that TypeScript's `dropping` removes a field, which it does not do for a loose value. The guide to signals gave skipped starts of schedules as a reason of today, and only format 9 has it. |
| riddles | The heir's time was to be compared with another, for no stated purpose. Others were "every set of nodes that a partition has ever had", "nor does the raise", "so may the runs", and a probation that "has not ended otherwise". |
| advice gone | Tag a new struct in a loop's input with `omitzero`. Do not terminate a parent that you mean to fork. A bulk command returns before the action ends, and how to run two examples, which the trial above had added. Why a CA must sign for one cluster alone. When five replicas wait after a reboot. |
| limits gone | Seven are now [rows of the limits](../../docs/limits.md#other-bounds), and the bound on abandoned hangs is in its constant's row. |

The finer cases that a reader cannot act on were partly in no file at all, only in the history. They are now [an entry of their own](../design/finer-rules.md).
Outside `upgrades.md`, only the benchmarks still name old formats, to say which build a figure is of.

**The runbooks** were typed against three secured nodes with four partitions, a worker with a token, and six open orders. Signals and folders stood in for
`systemctl`, and `file://` for a bucket.

| runbook | what happened | what was changed |
|---|---|---|
| Restore a backup | The later write was gone, the token was suspended, and a paid order was paused until the release. **`keelson token reinstate`, as printed, is refused**, since it needs a name or `--all`. The cut had also removed the only sentence that said which nodes a restore founds. | The page says `reinstate NAME`, and names `KEELSON_ADDR`. |
| The archive, and `restore --at` | A key came back with its value from before a mistake. A shipper with the operator's certificate, left running, went on with the restored cluster by itself. It took a new base, and the old cluster's instants stayed listed. | The page says that they stay. |
| A node is dead | `cluster remove` was refused until a fourth node had joined, and then rebuilt all five replicas. | Nothing. |
| A majority is gone for good | Two of three nodes were killed. The report's command worked, two new nodes took up the replicas, and the last acknowledged write was there. All orders completed, with the right stock. The shipper reported a gap and took a base. | The sentence about the heir's time. |

**The packages** of `make release` were installed in empty folders outside the checkout, as `install.md` says. The tutorial ran as printed, with the packaged
program and `examples/shop` built against the packaged Go module. The first Go program ran with the SDK from a git repository and from a checkout. Go takes no `file:` URL, so git was told
to map the page's host to a local repository. The first TypeScript program compiled under `--strict` and ran, with the SDK from its package and from a `git+file:` URL.
The Python package was built and not tried.
