# GO26: a call that killed its worker after its time-out was never caught

An independent test of the Go worker found it. The retry of the abandoned attempt was taken for proof that the code was harmless.

An attempt whose code is left running no longer clears the run's losses. `TestCodeThatKillsItsWorkerAfterItWasAbandonedIsCaught` covers it.

Home knows such an attempt by its error's words, which a codec was wrongly thought to seal (`TestHomeCanReadUnderACodecThatCodeWasAbandoned`).
A death after the worker had let the run go was not counted either. So the worker now holds the run through the back-off, for up to five
minutes, while that code runs (`TestAWorkerHoldsARunWhileItsAbandonedCodeGoesOn`). A death after the next attempt has gone to another worker is still not counted.

TypeScript uses the same words if the code has not settled once the event loop has turned (`sdk/typescript/test/left-running.test.ts`).

An independent test of that hold found that it kept a limit's room from a child (WX3) and another branch's late success from home (WX4), and that it
ended at once for Python (WX7). It now lasts until detached code ends too.

For a while it was only for the main line of a run without children, which left the bug in branches and in parents. Those are now held
from the fourth failure on, in three back-offs of four, in every SDK. The back-offs between give a child its room.
To hold after even failures only was tried first, and took over 14 deaths. To hold never twice in one activation held always, since in Go each abandoned attempt ends its activation.
Home also takes a late success while another branch's call is only in its back-off, which was the cause of WX4.

**Cost.** Such a run kills a few more workers than a main line before it is paused. Under a full limit, its child may wait for three more back-offs.

**Tests.** `TestARunStaysBesideItsAbandonedCodeButMakesWayForBranchesAndChildren`, `TestALateSuccessNeedNotWaitForAnotherBranchsBackOff` and
`TestARunWithBranchesOrAChildIsNotHeldBesideItsFirstAbandonedCode`. On real Go workers, a branch, two branches and a parent were each paused within 14 deaths.
