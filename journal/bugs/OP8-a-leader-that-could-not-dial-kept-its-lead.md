# OP8: a leader that could open no connection kept its lead

Found by an independent test of one-way links. Runs with steps across partitions hung.

**Cause.** Followers tested only whether their leader takes connections. Its messages to other partitions need it to dial.

**Fix.** A leader whose calls reach none of its followers says so in its answers to pings. They then treat it like one that takes
no connections: they ask for the lead, and do not give it back while the fault lasts. They do so only if a third node can reach
them, so a fault that all share moves nothing.

**Test.** `TestALeaderThatCanOpenNoConnectionHandsOver`.
