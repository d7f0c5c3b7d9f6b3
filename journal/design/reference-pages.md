# The reference pages: what a reader acts on

At `0e9c1ae0` the manual had 82,400 words, and its twelve pages of reference and operations had 48,200 of them. They now have
36,400. [The first pass](manual.md) had found these pages dense and not wordy, and that was still true, so little came from
wording. Most came from two rules: each fact has one page, and a page keeps a mechanism only if a reader can act on it.

| page | before | after | what went |
|---|---|---|---|
| `cli.md` | 10,560 | 6,880 | repeated flags and paragraphs, and examples that only repeat the heading |
| `protocol.md` | 10,360 | 9,750 | what the messages' comments say, and the rules for workers that open only some calls, which format 13 refuses |
| `recovery.md`, `operations.md` | 8,240 | 5,630 | sample output, the timers of things that mend themselves, and commands said in two tables |
| `monitoring.md`, `limits.md` | 7,220 | 5,410 | what an alert's summary says, and the tuning of the collector and the window |
| `backup.md`, `archive.md` | 3,930 | 2,390 | how a backup works inside, and what both pages said of stores and restores |
| the other four | 7,940 | 6,300 | rules that the protocol, the errors or a guide already has |

## The command line

The page is still made from the help texts, so the two cannot differ. `--help` keeps every flag and every example, since one who
types it has no other page. The page prints a shared flag or paragraph once, and links to it only from commands that have it word
for word. It shows a command's first example that has a flag or a quoted argument. That gave 3,400 of the 3,700 words. Shortening
the help texts gave the rest, and left the warnings of `recover`, `vouch` and `restore` as they were.

Sharing flags through cobra's persistent flags would have given the same page, but would have offered filters to commands that
ignore them.

## What moved

| what | from | to |
|---|---|---|
| the format that each field of the protocol needs | `protocol.md` | `upgrades.md` |
| the keys of runs from before format 9, and an archive's raise | `backup.md`, `archive.md` | `upgrades.md` |
| `keelson debug` | `upgrades.md` | `recovery.md` |
| the memory that ids and keys take | `operations.md` | `limits.md` |
| the rules of a group's member | `http.md`, and a second list | one list in `protocol.md` |
| how the SDKs tour many partitions | `protocol.md` | `sdk/shortcuts.md`, which has the rest of that |

The setup in `operations.md` has been tried on Debian 12, apart from SSH, the browser, Alertmanager and the nightly timer.

## What the manual no longer says

No step of a runbook was dropped, and no warning against losing data. These facts are still true. The code has them, and most are among
[the finer rules](finer-rules.md) or [the other bounds](../../docs/limits.md#other-bounds):

- When a node stops being short of cores, how soon rows are tried again, and the outcomes of `keelson_stretches_total`.
- The waits after which a quarantined replica tries again, and how much of a damaged shared log costs which replicas.
- The garbage that each size of memory allows, the exact thresholds of the window, and the shares of late runs and retries.
- The longer wait for an entry on a node that leads over twelve busy partitions, and the limit of four elections a second after a leap.
- The size of a store's objects, how its two sides are copied, and the seconds after which a backup leaves a frozen node.
- The bounds on a stranger's handshake and body, the encodings of PEM files, and the second for which a starting node asks about tokens.
- The exact sizes at which gRPC's errors are cut, and the health check's answer for an unknown service.

We did not shorten the protocol's rules further. Nearly each of them records a bug of an SDK, and a new SDK would repeat it.
