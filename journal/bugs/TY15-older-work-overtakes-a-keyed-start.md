# TY15: a job from the backup overtook a keyed start, and charged twice

Found by an independent test of the fix of TP2, on real processes. A keyed start had won a run id and charged. After a restore a delayed job with that id came first, and charged under its own key.

**Cause.** Only keyed requests were held until the release, and only they counted as rivals for an id.

**Fix.** Every run that is started again makes no call before the release, unless a job without a run id has named it. Its keys may be new if a keyed repeat and anything
else that the lost history may have had name its id, in either order: a job, a message, a step or a schedule. That two jobs are no rivals was a wrong guess: see UE3.

**Cost.** Between a loss and its release, such runs stop at their first call and not at their second. So do the children of a run that was resumed by name.
An older job that meets a keyed repeat's live run pauses it once, even if that job was not yet due in the lost history.

**Left.** Older work that would have won the id, and that comes only after the keyed repeat's run has been released and has made its call.

**A test was changed.** A resumed run's child was expected to make its first call, and is now held (`TestTheChildOfAResumedRunIsHeldUntilTheRelease`).

**Test.** `TestARunIsPausedIfAKeyedStartAndOlderWorkNameItsID`.
