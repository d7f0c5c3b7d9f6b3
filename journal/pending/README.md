# Fixes that are not in the product yet

These patches mend the Go worker (roots 2, 5 to 8 and 14) and the TypeScript SDK. Apply them in order with `git am -3`, and delete them.
They were held back because tests fail with them:

- The views no longer apply format 9 as its release did, so some change lacks its gate.
- The fuzzer finds rows left in `lapsed-leases`.
- `TestEachReasonToBeStuckHasItsSentence` failed, and many conformance cases. Patches 6 and 8 are meant to mend the latter.

They need `0000-fields.diff`, its fields of commands in `format.Since`, and `make generate` first. `root-1-draft.diff` is unreviewed.
`connectors.patch` (IF4 to IF7, IF9) and `storage-drafts.patch` (KN6, KN18, KN27, KN38, OP1, OP6) stand alone, and are only partly tested.
