# A wait that passed down the runs of a busy id

Found by an independent check of the promises, in a chain of five scopes that one id had left behind. It delayed refunds, and lost nothing.

**What a user saw.** One run was terminated during a call. Its id was then used again five times a second, by runs without steps. After 45 s and 185 runs,
a refund under that id waited for 20.0 s. Without the terminate it waited for 0.1 s.

**Cause.** A run that takes an id gets a remnant, which watches the last run's scope for at most 20 s. That remnant kept its own scope alive, so the next run
got one too, with a new 20 s. Each left at its first look after the one before, and looks are up to a second apart. So the chain grew faster than it shrank.

**Fix.** If the last scope has only calls, the new remnants take the ends of those calls. Only format 13 has this rule.
`TestTheWaitForACallDoesNotPassDownTheRunsOfABusyID` fails without it.

| tried | why not |
|---|---|
| Only the latest of those ends | Ends that carry a doubt about the clocks have no order. |
| A remnant for each member | A run that is replaced before it begins passes the same call on twice, so they soon passed the bound of eight. Equal ends count once. |

**What is left.** A scope with anything else, such as an outbox, still gives a new 20 s as the bound. So a busy id whose every run leaves unsent messages may keep a chain
alive. 3,931 such runs in 30 s, with no terminate, built none.
