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

**Relatives.** The lead moves after 2 to 6 s if connections are refused, and by the same limits after about 20 s if they hang.

## With no third node

At first a follower needed a third node to show that it could be reached itself. So if the only other node of three was down, or had the same fault, the lead stayed.
A direct connection to itself would prove nothing, since it does not leave the machine. Two nodes behind the same firewall rule would then pass the lead back and forth.

**Fix.** Every 4 s, a node that leads connects to itself through a third node. If none can show that it takes connections, it calls its followers at `/livez`, with a header that names it.
It shows no certificate, since its own may have expired, and checks theirs as ever. Such a call stands in for the third node, once.

- A follower that the leader cannot reach gets no call, so two nodes with the same fault do not ask each other.
- A leader that a third node reaches does not call, so a follower that merely cannot dial does not take its lead. With the third node down the two cases look alike, and the lead moves once.
- Anyone can forge the call. That only lets a follower ask which has failed to reach its leader three times.

**Tests.** `TestALeaderThatTakesNoNewConnectionsHandsOverWhileTheThirdNodeIsDown` and `TestTheLeadersCallStandsInForAThirdNode`. Three real processes with three partitions were run too.
With one node down and another's certificate expired, 2 of 8 puts succeeded before, and all 8 after. No lead moved when both survivors' certificates expired, or when all were up and one could not dial.

**Cost.** One more connection every 4 s, through a third node, for each node that leads, also in an idle cluster. Its CPU was not measured.

## The balancer (lead 70)

If the controller reached a node that its followers did not, the balancer would give it a lead back after each of its waits, and a follower would ask again. A test showed the hand-over going through.
A node now goes on trying each node that it has asked, and refuses the controller's hand-over to it until it answers. The end of `TestALeaderThatTakesNoNewConnectionsHandsOver` has that.
A replica that did not ask may still hand over to it once, and then asks in its turn.
