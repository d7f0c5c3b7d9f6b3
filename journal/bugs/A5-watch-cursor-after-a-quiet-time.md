# A5: `keelson kv watch` gave a cursor that had left the window

Found by a second reader who tried to break an earlier fix.

## How it showed

A watch of quiet keys in a busy namespace failed to print a change. The cursor that it gave was refused as `truncated`.

## Cause

The fix of [H9](H9-watch-cursor.md) kept the cursor of the last change that was printed, however long ago that was.

## Fix

The verb takes back the change that it has failed to print, as the Go SDK does, and gives the watch's own cursor.

## Test

`TestAWatchThatFailsToPrintAfterAQuietTimeGivesACursorThatStillWorks`, which failed without the fix.

## Cost

None.

## Relatives

The Go SDK already did so.
