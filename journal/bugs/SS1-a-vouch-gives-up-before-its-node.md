# SS1: a vouch for one node gave up before the node did

Found by a tester of the last fix for [L32](L32-a-vouched-site-repeats-a-request.md), which caused it, on real processes.

**How it showed.** While one replica hung as it opened, `cluster vouch --addr NODE --force` failed each time with "no answer", though the node was up.

**Cause.** A vouch now waits up to 30 s for such replicas, and the command's time-out was 15 s.

**Fix.** It gets a minute by default, as a vouch for all does. The tester's script then passes in 30.2 s.

**Test.** `TestAVouchOrARefusalOutwaitsItsNode`.

**Cost.** A vouch at a frozen node takes a minute to fail.

**A twin.** Since lead 82, a refusal waits up to 30 s for the nodes to save it, so its command would not have heard which one could not. It gets a minute too. A tester showed that on real processes (WX2).
