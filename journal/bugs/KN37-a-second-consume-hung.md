# KN37: a second `stream consume --limit` could hang for an hour

A reading of the journal found it, in a program that waits for a second command before it reads the first one's lines.

**Cause.** The [process that stays behind](a-pipe-that-is-never-read.md) kept the streams until those lines were read.

**Fix.** It leaves after a minute if the group has another member. On real processes the second command then ended after 63 s. It still gets the same lines, which a group allows. To go on after them would need a second position for each stream.

**Test.** "a successor makes way for another member after a minute" (a test until format 13).

**Left.** The minute and the repeated lines, which `make open-checks` shows. The second command could take over from the first one's successor on the same machine, and watch both pipes. But it cannot know that its reader is the first one's, and any other reader would get later lines before earlier ones were read. So that was not built.

**Replaced** in format 13 by a rule, with its code, tests and checks: [a pipe is no acknowledgment](../design/consume-into-a-pipe.md).
