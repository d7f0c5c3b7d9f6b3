# Keys, consumers and bounds in format 13

Found by an independent test of refusals, `stream consume`, bounds and old SDKs, on real processes.

## A mismatch said "carried out" of a request that was not

The text that had replaced "use a new key" was the same for every mismatch, and told its reader to send nothing more.

| the first request | what was true |
|---|---|
| an earlier signal or start of the same transaction | It was undone with the rest, so nothing had applied. |
| an update | It may have been rejected, or taken and never answered. One that was unread could end as `run_ended`, and leaves no dead letter. |

The text now follows the update's row, and a clash within a transaction says that nothing was carried out (`workflow/mismatch.go`).
The codes are as they were. A signal that was accepted is read or listed, so its text stays.

## The command of `--exec` outlived its consumer

It has a process group of its own, so that Ctrl-C lets it finish. After a closed terminal, a second Ctrl-C or a kill, nothing ended it.
It finished record 0 after the next member had handled 0 and 1.

A shell beside each command now waits on a pipe from the consumer, and ends the group if that closes early. It costs one more process for
each record. Two other ways were not built. Catching signals misses SIGKILL. Linux's signal for a parent's death reaches only the
shell, and not what that has started. A group [was not enough](fixes-of-values-in-format-13.md), and it is now a session.

## What held

- 80,000 keyed signals from HTTP and the three SDKs of formats 12 and 13 raced with ends and replacements, under 16 kills and pauses
  and two splits. None of the 36,000 that were sent after a `run_ended` was accepted or called a duplicate. Bindings outlast a restore.
- Workers of formats 12 and 13 went through upgrades from formats 5, 9 and 12, also if they were paused from before the raise until
  65 s after it. Go's and TypeScript's of format 9 ended as the manual says.
- A full disk, a size limit, a failed or killed command and a lapsed lease each left a group at its record.

## Leads

- `Streams/Retain` with no bound keeps the stream whole, as documented. A caller whose settings are undefined does that unawares.
- A signal with an old `uid` binds its key for the live run too, though no copy of it could have reached that.
- A second `run_ended` does not prolong a binding, so one that comes just before the retention's end holds only briefly.
- With its output closed (`>&-`), `consume` moves the group, as it does into `/dev/null`.
- Before the raise from format 5, the refusal of a change of one bound does not say that naming all of them works.
