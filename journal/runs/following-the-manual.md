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
