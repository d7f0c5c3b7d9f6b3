# Waits that a Go client's callers had given up stayed parked for 30 s

An independent test under stress had the lead. A thousand canceled reads showed it.

**Cause.** The client freed its own room, and told the node nothing. So short deadlines could fill a node with waits that nobody had.

**Fix.** It names them to the node, 256 at a time. A node of format 9's release refuses those calls, which does no harm. **Left:** TypeScript names none.

**Test.** `TestWaitsThatAClientHasGivenUpDoNotStayParked`.
