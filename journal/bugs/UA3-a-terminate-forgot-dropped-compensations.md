# UA3: a terminate forgot the compensations that a continue-as-new had dropped

The independent recorder's author found it while making a rule from the manual. A run that had charged and continued as new was terminated between steps, and got no letter.

**Cause.** KO5's rule asked only whether an event of the present generation could be undone.

**Fix.** Dropped compensations count too, unless a fork has taken them over, as they do after a cancel.

**Test.** `TestATerminateBetweenStepsListsCompensationsThatAContinueHasDropped`.
