# BU4: a release resumed a run that had been forked

An independent test of restores found it. A fork ended its source only if it copied effects, and a run that is paused at its
first call has none. Both runs then went on.

A fork of a run that is paused over its keys now takes it over if it has no effects at all. If the fork leaves effects behind,
the source gets one more reason for its pause, since ending it would drop their compensations.

`TestAForkEndsASourceThatIsPausedOverItsFirstKey` and `TestAReleaseLeavesASourceWhoseForkHasNoneOfItsEffects` cover it.
