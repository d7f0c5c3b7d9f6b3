# SD17: the TypeScript SDK of format 12 cannot list bulk actions after a deletion (open)

A test of the SDKs from outside got a `TypeError` from `bulks.list`.

**Cause.** That SDK looks up an action's name without a guard. Today's had six such look-ups.

**Fix.** Today's SDK says `"unknown"`, as Python does. The old one cannot be helped: it greets with the same revision as that of format 13, and asks the same query.
To hide deletions from it would hide them from that one too, whose `delete` would then fail. The page on upgrades names it.

**Tests.** "an action that only a newer node knows is listed as unknown". The check SD17 of `make open-checks` shows the rest.
