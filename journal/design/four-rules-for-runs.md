# Four rules for runs

**The problem.** Independent tests of format 13 found thirteen bugs where a race, a fork or a reused id meets a compensation. Most lay in
earlier fixes, each of which had added a case: a cut-off of 20 s, a bound of eight, a search for words in an error.

| rule | what it replaces |
|---|---|
| 1. A compensation waits only for runs that were told to stop, and for calls and messages that end by themselves. If stopped runs wait for each other, one wait fails. | The cut-off and the bound, which were there to break circles. |
| 2. Work that is ending belongs to no branch, and its run is kept until it has ended. | A loser that waited only for its own branch. |
| 3. A debt is reported by the worker, and never read out of a text. | The search for `compensation: `, which stays for format 13 and its SDKs. |
| 4. A message has one owner. A fork takes it over, or cannot copy it. | A source and a fork that could both act on it. |

## Options

| question | chosen | not chosen |
|---|---|---|
| Where does a loser's debt travel? | In the race's join. | A step of its own would shift recorded histories. The run's end is too late for a run that goes on for days, and an outer race drops the error. |
| How does home know that a worker reports? | The field is present, and empty if nothing has failed. | A flag of the claim: a thin worker's SDK and its node can be of different releases. |
| Who joins several losers' errors? | The SDK, so one letter has them all. | The prototype kept the first. The node cannot join texts that a codec has hidden. A letter for each would copy the run's input 256 times in one entry. |
| A signal with a start, while a fork stands in? | It reaches the fork, and goes on to the id's next run if that never reads it. | To refuse it is simpler, but a sender that always adds a start could then never reach the fork. |
| No child under its ancestor's limit? | Not taken. | In a prototype twenty tests objected, as would every recursive workflow, and the hangs stayed within reach. |

## The fuzzer

`TestFamilies` has a few ids that use, replace and fork each other, a relay that stalls, and in some trials limits, deletions or a retention of
seconds. It ends by canceling, and demands that all runs end. It lifts the limit first, since relatives under a full limit are a known issue.
Two ledgers demand one letter for each debt, and one fate for each message. `TestFamiliesShowWhatFormat13Breaks` demands that each rule's check fails in format 13.

A prototype without the ledgers found, in 1,000 seeds of format 13, a loser that overtakes in 558, an unstopped member in 13 and a circle in 13.
The ledgers then found two holes in the prototype of rule 4: a second fork of one source, in 1 seed of 160, and a signal before a failing commit, in 62 of 240.

**A wrong guess.** The first run with messages reported circles in 42% of its seeds. The trial canceled only once, and a signal with a start begins a new run at each end.

## What it costs

A loser's refund may wait 20 s for another branch's stray call. A wait that goes through an earlier run's scope ends up to a second after that scope's.
A race's join has three more bytes. A booking that neither fails nor races does no more work.
