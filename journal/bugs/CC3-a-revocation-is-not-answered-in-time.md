# CC3: with a frozen node, `token revoke` often did not say that it had revoked

Found by a tester of the operator's tools, on real processes.

**How it showed.** With three addresses and one frozen node, the command said only that no node had answered, though the token was revoked. And if the first address had an expired certificate, the operator's commands never asked the other nodes.

**Cause.** A node asked the frozen one for 6 s, and the command gives each of three addresses 5 s. A certificate that was not trusted counted as the cluster's refusal, and not as one node's.

**Fix.** Each round of asking leaves a third of the caller's time. The command line and backups go on to the next address after a failure of trust. A backup that fails at all addresses reports a node's own reason before another's silence.

**Test.** `TestAskingsOfAFrozenNodeLeaveTimeForTheAnswer`, `TestANodeWhoseCertificateIsNotTrustedIsPassedOver`, `TestABackupPassesOverANodeWhoseCertificateIsNotTrusted`.

**Cost.** With many addresses, a node with a slow disk has less time to confirm, and is then named as unconfirmed. The command can be repeated.
