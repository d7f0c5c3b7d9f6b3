# CS3: the console asked for a refund that had been dealt with

A trial of the console in a browser found it.

**How it showed.** After the undelivered message of a failed refund was discarded, its run still claimed to be among those messages, and
was counted in the banner. A second person could have refunded again. The list showed the run's error, and not the refund's (CS8).

**Cause.** The pages went by the run's mark, which stays for good.

**Fix.** They look for the message. If it is gone, somebody "may have" dealt with it, since a discard proves no refund. The search is one
page of at most 1,000 messages. If that is cut short or fails, the run stays in the count, and its page says where to look first.
Clearing the mark at a discard would be exact, but would change what an entry writes, and lose the fact that a compensation has failed.

**Tests.** `TestARefundWhoseMessageWasDiscardedIsNotAskedForAgain` and `TestASearchForMessagesThatIsCutShortClaimsNothing`.
