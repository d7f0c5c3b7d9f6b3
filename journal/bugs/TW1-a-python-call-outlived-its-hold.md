# TW1: a Python call went on while no abort could reach it

An independent test gave a worker on a narrow link 40 MB of runs. The abort of a replaced run's call waited behind those, and the call charged after
its successor's refund. Another test cut a worker off: since it now stays on a silent node until another answers, its call ran for 8 s where it had run for 3.
A successor could repeat that call and refund meanwhile. The key made that harmless, and Go has the same 8 s, but it was worse than the last release.

**Cause.** Only the node's abort or the link's end stopped a call, and any byte counted as news, however old.

**Fix.** The worker itself stops its calls, and keeps its link: after 3 s of silence, and while the node's last echo of a ping is 8 s old. The echo waits in
the same line as an abort. A failure after that is reported as late, and costs no attempt.

**Rejected.** A lane for aborts would not pass what is in the socket already. One limit of 3 s would stop calls behind every long history on a slow link.

**Cost.** A stall of all nodes for over 3 s makes Python's calls begin again, as in the last release. Their leases are kept. An echo is one frame a second.

**Tests.** `test_a_call_is_stopped_while_no_abort_could_reach_it_and_that_costs_no_attempt` and `TestTheNodeEchoesItsLatestPing`.
