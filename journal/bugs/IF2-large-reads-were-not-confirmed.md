# IF2: reads of over 32 MiB were never confirmed

Found by an independent test of the interfaces. `Driver.Confirm` passed over a command that was too large, so a Python transaction that only read gave values that never stood together.

**Fix.** It halves such a command until each part is judged. Python refuses a transaction that only reads if it has two routes, as the other SDKs do. One with over 256 reads of one route is confirmed in parts, and not refused.

**Test.** `test_reads_beyond_what_one_command_can_judge_are_confirmed_too`, and the story `transactions` of the conformance suite.

TypeScript had the same fault, and now halves too (`sdk/typescript/test/confirm.test.ts`). For Go, see `TestAFailureOnAStaleReadAmongOver32MiBDoesNotCount`.
