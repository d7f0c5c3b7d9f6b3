# A pipe is no acknowledgment

**Problem.** `stream consume` moved its group past what it had printed. A pipe takes a line whether or not anybody handles it, so
`consume | head -1` skipped records.

**Tried, and removed.** On Linux the command waited until each line had left the pipe, guessed after 3 s whether its reader was waiting
for the exit, and then left a second process behind to move the group. Each mend had a price.

| attempt | what was wrong with it |
|---|---|
| [Wait until the pipe is empty](../bugs/a-pipe-that-is-never-read.md) | A filter such as `sort` empties it and still drops lines. macOS cannot tell. |
| [The same for sockets](../bugs/KN4-consume-into-a-socket.md) | 30,000 records took Node.js 4.2 s, against 0.5 s. |
| [A process that stays behind](../bugs/KN37-a-second-consume-hung.md) | A second command waited a minute, and got the same lines. |

The wrong guess behind all three was that a line which has been read has been handled.

**Chosen.** A pipe or a socket is refused, unless the user says what counts. With `--exec` that is the command's exit with 0, and with
`--commit-on-print` the write, which may lose records and so is off by default.

- There is one process for each record. A long-lived command would need a protocol for acknowledging, which the SDKs are.
- The data is the command's input, and never part of its text, so no record needs quoting.
- A failure ends `consume`, as a handler's ends `Consume`. Retrying would hide a record that always fails, and skipping would lose it.
- The command has a process group of its own. Otherwise Ctrl-C would cut a record off, and a lost lease would end only the shell while its
  children went on beside the next member's. The price is that it cannot read from the terminal, and outlives a `consume` that is killed.
- `SIGPIPE` is caught and not ignored, since commands would inherit that.

The tests are in `internal/cli/consume_test.go` and `testdata/stream.txtar`.
