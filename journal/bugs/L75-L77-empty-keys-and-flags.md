# Leads 75 and 77: an empty key or flag was taken for a real one, or for none

Both were found by reading, and reproduced by their tests.

**How it showed.** `TransactOnce("")` was accepted, so in a namespace with a single route all such calls counted as one. `keelson queue pop --route ""` took any job, and `keelson workflow release --workflow ""` released the runs of all workflows.

**Cause.** Nothing looked for the empty text that an unset variable gives.

**Fix.** Both SDKs refuse an empty key for a transaction. TypeScript also refuses one for a signal, and for a write in a transaction, as it did for other writes. The command line refuses an empty `--route`, `--workflow`, `--order-key` and `--run-id`.
In Go's options and in the protocol's messages, an empty text is the way to give no key, so it stays that. An empty header was refused already.

**Test.** `TestTransactOnceRefusesAnEmptyKey`, TypeScript's `mistakes.test.ts`, and the script `kv` of `TestScripts`.

**Cost.** A script that passes one of those flags empty on purpose has to leave it out.
