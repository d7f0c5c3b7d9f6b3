# J3: with the balancer off, a zone that returned never got its replicas back

Found by a tester of the operator's tools, on real processes.

**How it showed.** With `--balance-after 0`, one zone of three was down for longer than `--replace-after`, and returned. Every group kept two of its three replicas in one zone for ever. This broke D93.

**Cause.** The spread over zones was one of the balancer's reasons, and was switched off with it.

**Fix.** That reason is followed after the default wait of a minute while the balancer is off, as the preference for leaders' zones already was.

**Test.** `TestReplicasGoBackToAZoneThatReturnsWhileTheBalancerIsOff`.

**Cost.** `--balance-after 0` no longer keeps a replica in a zone that has too many.
