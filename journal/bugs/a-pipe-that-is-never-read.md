# `stream consume --limit` passed records that its reader never read

A program that held the pipe and had not read for 3 s was taken to wait for the exit, and all lines counted. If it then died, the group had skipped them.

| option | verdict |
|---|---|
| Always wait for the read. | A program that waits for the exit first hangs, and it worked with format 5. |
| Exit without moving the group. | That program gets the same records for ever. |
| Move the group, and have a process move it back if the reader dies. | A kill of both loses the records. |
| Keep the group back, and leave a process that moves it once the pipe is empty. | Chosen. Every failure repeats lines, and none skips one. |

The successor keeps the membership, so the program's next `consume` waits for it and sees no line twice. It holds a reading end, opened through `/proc`, since a writing end would keep the reader from seeing the end.
A reader that takes only some of the lines gets all of them again. So does one whose container ends within moments of the read.

A second reading changed two things. A reader that kept the pipe open and never emptied it held the group's streams for ever, through a process that nobody knew of. The successor now leaves after an hour, before the lines.
And the command now exits only once the successor is connected, so a successor that cannot start is reported, and those moments are one poll and one request.

"a program that waits for the exit and never reads skips no record" (a test until format 13) failed before. "a program may read its records after the exit" (a test until format 13) now has a lease of an hour, so that only the successor can free the stream.

One program that worked with format 5 is broken: it waits for a second `consume` before it reads the first one's lines. That takes an hour, and repeats them. The changelog has the step. Three ways out were weighed, and none was built.

| option | verdict |
|---|---|
| The successor leaves when another member comes. | The wait ends, but the program gets every line twice at once, and nothing tells it. |
| The successor then moves the group on, and back if the reader dies. | A kill of both loses the records, as above. |
| Each `consume` goes on from its predecessor's successor, while the group stays before all of them. | It loses nothing, but a group would need a second position for each stream. |

**Replaced** in format 13 by a rule, with its code, tests and checks: [a pipe is no acknowledgment](../design/consume-into-a-pipe.md).
