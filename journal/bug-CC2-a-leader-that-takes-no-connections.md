# CC2: a leader that took no new connections kept its lead for ever

Found by a tester of the operator's tools, on real processes.

**How it showed.** One node's certificate expired, or its port stopped taking new connections while the open ones stayed. It went on leading.
Every node without an open link to it answered that its partitions had no leader, and where it led the directory it was never replaced.

**Cause.** Raft's links are never dialed anew, and all that could move a lead needed a new connection to the leader, or one from it.

**Fix.** Every 4 s, a node opens a new connection to each node that leads one of its replicas (`member/reach.go`). If that fails, it tries twice more, a second apart,
directly and through third nodes. In those rounds it also connects to *itself* through the third nodes. If the leader never answered and the node itself always did,
its replicas ask that leader for the lead, over their open Raft links. The controller then finds the old leader silent, and replaces it as usual.

- **Answers stay right.** The request is Raft's `MsgTransferLeader`, but Raft never sees it. It only has the leader call `HandOverTo`, which the controller and the watch of fitness may do at any time.
  It is ignored if it is from another term, from a replica that does not keep up, or while a hand-over is under way.
- **The lead does not go around.** Only a node that takes new connections asks, and only of one that takes none. If all certificates expire together, nobody asks, and the open links go on as before.
- **A leader that is short of CPU keeps its lead.** Each attempt gets 5 s, and one answer by any way ends the suspicion. So it must fail to answer `/livez` for 17 s, while it answers Raft in time.

Ending a peer's links when its certificate expires would have stopped a cluster whose certificates expire together, and done nothing for a firewall.

**Tests.** `TestALeaderThatTakesNoNewConnectionsHandsOver`, `TestOnlyALeaderThatIsWorseOffIsAskedToHandOver`, `TestAFollowerThatAsksGetsTheLead`.

**Cost.** One connection, with its handshake, every 4 s from each node to each node that it follows, also in an idle cluster. Replicas send one more kind of message, which older builds ignore.

**Relatives.** The lead moves after 2 to 6 s if connections are refused, and by the same limits after about 20 s if they hang. A follower needs a third node to show that it can be reached itself.
So if the only other node of three is down too, or has the same fault, the lead stays.

**Still open.** `TestALeaderThatTakesNoNewConnectionsHandsOverWhileTheThirdNodeIsDown` shows that case. It takes two faults among three nodes, and no answer is wrong.
The test passes if the follower connects to itself directly. That was tried and kept out: such a connection does not leave the machine, so it passes a firewall that stops all others.
Two nodes behind the same rule would then each find the other at fault, and pass the lead back and forth. The follower's failed attempts look the same whether one port is shut or both are.
Only the leader could tell, by connecting to whoever asks before it hands over, and an expired certificate would need a test of its own. That needs a new kind of request, and was not built.
