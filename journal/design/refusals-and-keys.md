# A refusal binds its key, or says that it does not

**Problem.** A sender whose first copy of a keyed signal got no answer repeats it, and takes the repeat's refusal for the fate of both.
The first copy can then reach a later run of the id ([LD4](../bugs/LD4-a-first-copy-after-its-refused-repeat.md)).

| option | what became of it |
|---|---|
| Refuse copies that were sent before the refused one, by their senders' clocks | Format 12. A request over HTTP has no such time, so a copy that a proxy held still applied. A new signal from a slow clock was refused ([PR8](../bugs/PR8-a-slow-sender-was-refused.md)). An old copy and that signal are the same bytes, so no comparison can be right for both. |
| Bind the key at every refusal | Not built. It would lose the signal of every sender that tries again until its run exists. |
| Have the sender confirm that it still waits | Not built. It is a new exchange in every SDK, and HTTP has none. |
| Bind at `run_ended`, and say "outcome unknown" at the rest | Chosen. It needs no clock. |

**What follows from the rule.**

- A full mailbox and a start of another workflow also invite another try, so they say what `not_found` says.
- An update that its run accepted and never read is bound by its own row. So is a copy of one that did not decode, since a deploy may make it decode.
- A start overrules a binding, since no copy of the refused request has one. Accepting it deletes the row: otherwise a copy would be
  called unread once the run that read it was forgotten. An update that had its start from the beginning stays bound.
- The binding has a row of its own, in the run's slot. In the run it would end with the run's retention, which may be shorter than that of keys.
- Only the signal that was refused is bound. Binding all of a transaction's would refuse those that were in time.
- A step's `run_ended` binds too. An outbox's does not, since nobody is told, and its dead letter is there to be sent on.
- An idempotency key stores any refusal, so under one the outcome stays "not applied". So it does for an update whose id the SDK made up.
- Over HTTP an unknown outcome is a 504, which would have broken callers that test for 404. `Error.key_unbound` keeps the status.
- `TransactOnce` may be made again after a failure, so it keeps the comparison of clocks.

**Costs.** Each keyed signal and each update reads one more row, which is fetched ahead with its run. That was not timed. Refusals that
format 12 has noted do not bind after the raise.

**A mismatch.** The same test of repeats showed that "use a new key" makes a true repeat apply twice if it is only spelled otherwise
([CB3](../bugs/CB3-a-repeat-after-a-codec-was-turned-on.md), [PT19](../bugs/PT19-CB4-python-repeated-with-other-bytes.md),
[TY9](../bugs/TY9-a-repeat-with-reordered-fields-was-refused.md)). Each further spelling had left another, so none is added. The error
says that the first request was carried out, or names its refusal.

The tests are in `workflow/refusal_test.go`, `internal/node/late_copy_test.go` and the story `refused-keys`.
