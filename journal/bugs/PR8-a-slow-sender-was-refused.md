# PR8: a live run refused a signal from a sender with a slow clock

Found by an independent test of [the fix of LD4](LD4-a-first-copy-after-its-refused-repeat.md), which caused it. A webhook came before its run,
and another server's repeat was then taken for an older copy.

**Cause.** Two senders' clocks were compared.

**Fix.** A `not_found` fences only copies of the same session (`refusal.go`). That goes for updates too.

**Left.** After a `run_ended`, clocks of different senders are still compared. After a `not_found`, another sender's first copy can apply late.

**Test.** "a signal that came too early is taken from another sender with a slow clock" (a test until format 13).

**Why the rest stays.** An old copy and a new one from a slow clock reach the partition as the same bytes, so each of the two rules is wrong for one.
A remedy would have the sender confirm that it still waits, which is a new exchange in every SDK.
"another senders first copy does not apply after its repeat found no run" (a test until format 13) is expected to fail.

**Replaced** in format 13 by [a rule](../design/refusals-and-keys.md), which ends what was left.
