# Tests replaced for format 13: values that are read in part

A second reader, a model, compared these tests with those of `c0b31c01`. It read the diffs of the changed Go tests and of the smaller TypeScript and Python ones.
It judged the deleted Go files, `pairs.test.ts` and `test_pairs.py` by their lists of tests and by samples.

| tests | verdict |
|---|---|
| `TestAllCodeIsToldWhoMadeAnInputAndWhichFieldsWereOnlyPassedOn` | **Restored.** The rule does not end it, and its replacement demanded [a loss](../bugs/values-in-format-13.md) for older SDKs. |
| Go's three deleted files, on moves, passed-on fields and replaced structs; the tests of carrying and of `passed_on` in `pairs.test.ts` and `test_pairs.py` | Confirmed. They demand carrying, or a refusal that depends on the edit. `unknown_test.go`, `rest_test.go` and the conformance suite demand the refusal whatever is put. The timed test of a large map timed deleted code. |
| The forerunner of `TestOlderCodeWritesWhatNewerCodeWouldWithARestAndIsRefusedWithout` | Confirmed, and stricter: three edits, no refusal with a `Rest`, and one for every unknown field without. |
| `TestOlderCodeErasesNoFieldOfAKey`, `continued_input_test.go`, `rollback_input_test.go` | Confirmed. Only inner fields and inputs went from carried to refused. The rows for a key's top level are unchanged. |
| `spellings.test.ts`, `options.test.ts` | Confirmed. The read is refused now, and `long-numbers.test.ts` has both old cases with a codec that rounds. |
| `test_a_put_does_not_round_a_number_that_it_has_read`, `test_a_float_that_is_spelled_with_17_digits_is_not_rounded` | Confirmed. The lost part refused an assignment, which is an edit. Untouched digits and 17-digit spellings are still asserted. |
| Python's lazy cache of a method, and its cleanups that fail through a helper | Confirmed. The rules make both a refusal, which the tests assert. |
| `data.test.ts`, `json_test.go`, `test_a_call_that_needs_a_newer_format_blocks_its_run` | Confirmed. The assertions are the same. |
