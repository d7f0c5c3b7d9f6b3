# TW1: a Python call on a busy link charged after its refund

An independent test gave a worker on a narrow link 40 MB of runs. The abort of a replaced run's call waited behind those, for 28 s.

**Cause.** Only the node's abort or 8 s of silence stopped a call, and any byte counted as news, however old.

**Fix.** The node echoes a ping each second, in the same line as its aborts. While the last echo is 8 s old, the worker stops its calls and keeps its link.
A failure after that is reported as late, and costs no attempt. A lane for aborts would not have passed what is in the socket already.

**Tests.** `test_a_call_is_stopped_while_its_news_is_old_and_that_costs_no_attempt` and `TestTheNodeEchoesItsLatestPing`.

## A call that is cut off goes on for 8 s

Since [FZ1](FZ1-a-freeze-of-all-nodes-cuts-calls-short.md), a worker that reaches no node stops its calls after 8 s, where it took 3. Another test showed that a
successor can repeat such a call, succeed and refund in that time. No promise breaks: the context ends within ten seconds, and the old attempt has the key that
the service has seen. If the successor's attempt fails, compensations wait 20 s. Go and TypeScript have always had these 8 s.

Stopping the calls after 3 s and keeping the link was built, and taken back. A worker cannot tell a cut link from a frozen cluster, so that failed
`TestAFreezeOfAllNodesCutsNoCallShort`. Only home could give both, by having compensations wait after a success too. That would hold them up for 20 s after each
crash or hand-back in a call, and was not built.
