# UA1, UA2: what an heir's unconfirmed entries had done was in no doubt

Found by an independent record of clients' requests under recoveries (UA1), and by reading its cause (UA2). Both showed on real processes.

A leader logs a request and is deposed. The next leader takes the retry, or another request, and a run charges. That majority is lost,
and the old leader is the heir.

| id | how it showed |
|---|---|
| UA1 | The kept push had another job number, so its run charged again under another key, with no pause. |
| UA2 | The kept signal was another than the lost one, and was charged under that one's key, with no pause. |

**Cause.** Doubt began at the loss, and the heir applies its unconfirmed entries before it.

**Fix, in format 14.** Doubt begins where `Head.tails` says that the entries may have been replaced, as it does for [streams](W5-a-deposed-leaders-records-are-skipped.md).
What dates from there is treated as a repeat is. A job without a run id and a generation may have new keys. A run with a given id makes no call
before the release, and meets rivals. A step counts as new. Rows have those times already,
so they are looked at when the run is claimed or comes to a call (`workflow/tail.go`). A vouch leaves a tail too.

**Not chosen.**
- To apply the unconfirmed entries as repeats. Entries must give the same result on every replica, and at a vouch they are applied long before.
- To say "may be new" of every run that the tail has started. That was built first. A retry has the same origin, so each recovery under load left
  runs that no release freed, and `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack` failed.

**Cost.** The tail goes by `Entry.confirmed_ms`, so it has what was in flight and at least the last two entries, even if they were committed.
What those began is paused. A run in doubt reads its history before a call, until it is known to have diverged.

**UL1.** After two losses, a run from the first one's tail met no rival that was sent once it had been paused, and the release let it charge twice. The last independent record showed that on real processes.
Any tail since the lost period of keys began now counts, and the first test below no longer skips that case. Two losses on either side of a period's end keep the earlier period, so they count too.

**UN1.** That fix asked when the tail began, which on a partition that has been quiet since midnight is in an earlier period. The next record found it. It now asks when the run was started.
So after a second loss, however much later, a rival pauses any run of that day. `TestARivalCountsAfterTwoLossesThoughTheTailBeganInAnEarlierPeriod` shows it.

**UP1 and UP2 are open**, and `make open-checks` shows them. The record after that found both. If the unconfirmed entries span the end of a period, a start without a key from just before it still meets no rival after two losses, and charges twice.
And a run that was confirmed between two losses counts as in the first one's tail, so a rival pauses it needlessly. Both come from judging by times. Each tail would need its own end, and a mark of whether its requests may still be sent again.

**Tests.** `TestARunThatUnconfirmedEntriesNameIsInDoubtAsARepeatIs`, `TestWhatUnconfirmedEntriesStartMayHaveNewKeys`, `TestAStepThatUnconfirmedEntriesRecordMayHaveEndedOtherwise`. The views' other stories now mark their entries as confirmed.
