# VX1: a stranger could send the leads back and forth

Found by a tester of the last fix for [CC2](CC2-a-leader-that-takes-no-connections.md), which caused it, on real processes.

**How it showed.** One node's certificate had expired, and someone without credentials sent it a leader's call once a second. The leads changed 60 times in 40 s, and 6 of 148 puts failed (D103).

**Cause.** Such a call shows no certificate, and tells a node that it takes new connections. The node also could not reach its leader, and so concluded that the leader was at fault.

**Fix.** A node whose own certificate has expired ignores those calls. The same run then had no change of leader, and no failed put.

**Test.** The fix for [PY5](PY5-a-forged-call-after-a-wrong-authority.md) has since replaced this rule, and its test.

**Cost.** None.

**What is left.** By reading, the same forgery may work on a node that the others refuse for another reason, such as a wrong authority. That is lead 84.
