# PU9: `kv get` added a byte to a file, and other faults in pipes

| how it showed | cause | fix | test |
|---|---|---|---|
| 32 bytes that were put came back as 33. `workflow await` did the same. | `printValue` added a newline everywhere, and a test expected it. | Only a terminal gets one. | `TestAValuePassesThroughPipesUnchanged` |
| A script got 100 items of a list, and success. | The default of `--limit`. | Lists are whole, but for a table on a terminal. Failing instead would have broken scripts for no gain. | `TestAScriptGetsAWholeList` |
| `--since=-5m` printed nothing. | It meant five minutes from now. | It is refused, in `workflow ls` too. | `TestANegativeAgeIsRefused` |
| `stream consume` into `head -1` moved its group past 500 records. | A write succeeds once it is in the pipe's buffer. | See below. | "a group goes on after the last line that left the pipe" (a test until format 13) |

Handling `EPIPE` is not enough for the last, since the lines are lost before the first error. A record now counts only once the pipe is empty, and the next is not written
until then, so a reader's own buffer cannot swallow several. The pipe is shrunk to one page, which lets `poll` wait for that. A closed pipe ends the command quietly,
after the group has been told its place.

**Cost.** Three system calls and a wake-up for each record, which was not timed. A program that reads only after the exit of `--limit` [has a rule of its own](../design/defaults-from-reading.md#a-pipe-that-is-read-after-the-exit).

**What is left.** This needs Linux and a pipe. A socket, or a program in the middle such as `grep`, can still take lines that the last reader never sees.
