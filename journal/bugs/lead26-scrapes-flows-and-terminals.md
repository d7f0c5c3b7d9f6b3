# Lead 26: stalled scrapes, forged flows, raw control characters, and a removed node's certificate

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

- Four scrapes that never took their answers made `/metrics` refuse all others.
- A writer could work out a step's name whose flow was that of another namespace's step, and so use up its budget of retries.
- `keelson kv get` and `workflow result` sent a stored value's escape sequences to the terminal. Any list did so for a name with U+009B in it.
- The certificate of a removed node can still do everything.

## Cause

A scrape kept its turn while it was written. Flows were named by XXH64, which can be undone. Only some of the command line's fields were quoted. Nothing ties a certificate to a node's id.

## Fix

- A scrape is made in memory, and gives up its turn before it is written. The lobby counts it meanwhile. A fifth scrape waits, and is no longer refused.
- A flow is named by 63 bits of SHA-256. That needs no key, so all replicas still agree.
- What a command prints as its result or its error passes one writer, which escapes control characters. A value that goes to a file or a pipe stays exactly as it is.

## Test

`TestScrapersThatTakeNoAnswerKeepNoOtherOut`, `TestNoNameIsMadeUpForTheFlowOfAnotherNamespace` and `TestWhatIsStoredCannotSteerATerminal`.

## Cost

Flows are part of the keys of deadlines, so this changes the format. Setting a deadline takes two to four hashes of SHA-256, which was not timed.

## Relatives

- Topics still use XXH64. A collision there only has a request look again, and polls are judged by their namespace.
- The certificate has [a file of its own](L26-a-removed-nodes-key-is-revoked.md).
