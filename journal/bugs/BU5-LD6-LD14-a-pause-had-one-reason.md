# BU5, LD6, LD14: a pause kept only its first reason, and any remedy ended it

Independent tests of restores and vouches found them. A release undid an operator's pause, and hid that a step had applied.
A cancel ended a pause over keys, so a refund went out under another's key.

A run now keeps all its reasons (`workflow/pause.go`). A release ends only a doubt about keys, a cancel leaves every doubt
about keys or effects, and a resume ends all. A description has the code of a key in doubt only if that is the sole reason, so
the older command line is safe too. The cost is that a canceled run in doubt, and a parent that waits for it, wait for the operator.

`TestAReleaseLeavesAnOperatorsPause`, `TestAPauseOverKeysHidesNoStepThatHasApplied` and `TestACancelDecidesNoKeyInDoubt` cover them.
