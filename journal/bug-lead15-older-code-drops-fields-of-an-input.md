# Older code dropped fields of an input that newer code had made

## How it showed

A run continued as new under version 2, with a new field in its input. After a rollback, version 1 took it and continued as new without that field. Version 2 then found 0 in place of 7.

## Cause

A run that continues as new may go to older code, and the Go SDK ignores the fields that a type does not have.

## Fix

A run notes the version that has made its input. A Go worker with a lower one encodes what it has decoded, and blocks the run if a field that is not zero or empty would be gone.
So a rollback holds up only the runs that would lose something, and those go on as soon as the newer code is there.

## Test

`TestOlderCodeDropsNothingOfAnInputThatNewerCodeHasMade`.

## Cost

Format and protocol: one more field in a run's row and in an activation. Only a worker with a lower version makes the comparison. Speed was not measured.

## Relatives

- TypeScript's JSON keeps the fields that its types do not name, so that SDK is unchanged. A codec that strips them is not checked, and nor is a `CustomEncoding` that is not JSON.
- A field that is added without a higher version is still dropped by older code, and so is one in a first input, which no version of the workflow has made.

## Review

A second reader gave the comparison new fields at the top, in a map's values and in a list, which were all found, and empty ones, which were let through.
It errs toward blocking: a new `time.Time` that is zero counts as a value, and so does a name that differs only in case.
