# TC1: a keyed transaction that popped never got past a new limit

A test of the clients and connectors saw it pop and give back 3,195 jobs until its time was up.

**Cause.** The refusal that asks for a lone pop was recorded under the key, and the node repeated the command until it got another answer.

**Fix.** From format 14 on, that refusal leaves the key unused. The node repeats a keyed command only once, so before the raise it gives the refusal.

**Test.** `TestAKeyedTransactionThatPopsGetsPastABacklogUnderANewLimit`.
