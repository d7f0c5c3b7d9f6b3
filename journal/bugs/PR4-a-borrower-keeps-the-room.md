# PR4: a busy parent worked in the middle of its child, under a limit of one

A child that waited for any signal [handed the room back](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md) to its busy parent. That was a
guess that the signal would come from the parent. If it came from a webhook, two runs that the limit was to keep apart were both at work.

**Fix.** From format 13 on, a child keeps the room until it ends, or lends it to its own child. The parent can still poll, time out,
decide a race and signal the child, since [those need no room](PR3-GB10-a-parent-could-not-stop-its-child.md). A child that has
handed its room back before the raise gets it again.

**Cost.** [TY3](TY3-a-busy-parent-never-got-its-room-back.md) is wider. A parent that must make a call, or begin a timer in a branch,
before it signals its waiting child now waits with it, until the child's wait times out or the limit is raised.

| option | why not |
|---|---|
| No child under an ancestor's limit. A prototype broke 14 tests of the views, all about lending. | It blocks programs that work. |
| Parent and child share one permit. | A fan-out would silently pass the limit. |

**Tests.** `TestABusyParentDoesNoWorkWhileItsChildWaitsForAnothersSignal`, `TestABusyParentSignalsTheChildThatHasItsRoom`,
`TestAChildThatHandedTheRoomBackInFormat12GetsItAgain`.
