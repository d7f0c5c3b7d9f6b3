# G4: `errors.As` panicked on a recorded error with an `Err error` field

Found by the review of the whole system at `83aab9c`.

## How it showed

A step failed with a coded error that had its cause in a field. That was recorded as `{}`, and `errors.As` then panicked in the client that awaited the run, or blocked the workflow before its compensations.

## Cause

An error's details were written without the checks that other values get, and without making sure that they could be read. `Failure.As` panicked wherever it was called.

## Fix

A field of the type `error` is recorded with its message and its causes, and comes back as a `Failure`. Details get the checks of any stored value, and are read back once. An error that fails either blocks its run before anything is recorded. Outside a workflow, `As` reports no match for details that do not fit.

## Test

`failures_test.go`.

## Cost

A coded error with data in an unexported field now blocks its run, until that field is exported or tagged `json:"-"`.

## Relatives

Fields of other interface types that cannot be read, unexported fields and an embedded `error` are all refused in that way. TypeScript's details already go through the checks of its `json` codec.

## Review

A second reader put maps with float and interface keys into a field of the type `any`, and they were refused. But a whole number beyond 2^53 there came back rounded, and a null was read into an `int` as 0. Details now get those two checks as well (`TestAnErrorsDetailsGetTheChecksOfAnyValue`).
Each coded error in a chain holds the details of those within it, so two codes that wrapped each other in turn grew fast: 12 KB at a depth of 10, and 1.5 MB at 20, which is over the limit.
A cause in a field now refers to an earlier one that has the same details among its own, and each error is encoded only once. A chain of 40 takes under 20 KB, and every link comes back
(`TestErrorsThatWrapEachOtherInTurnStaySmallAndComeBackWhole`). That adds the field `within` to such a cause's JSON.
