# X6: a repeated cancel undid a pause

Found by the review of the whole system at `83aab9c`.

## How it showed

A run was canceled, and then paused by an admin. A second cancel, with a token that may not resume, made it ready.

## Cause

`cancel` resumed the run before it looked whether that was canceled already.

## Fix

Only the first cancel ends a pause. After that it takes a resume.

## Test

`TestAWritersRepeatedCancelDoesNotResumeARunThatAnAdminHasPausedSince`.

## Cost

None.

## Relatives

A parent's cancel goes through the same function.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, a canceled child continued as new and was paused. Its parent's cancel, a cancel by uid, a signal with a start, a start and a cancel after a restart all left it paused. With the fix taken out, its test fails.
