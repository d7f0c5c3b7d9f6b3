# Older code dropped fields of an input that newer code had made

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

A run continued as new under version 2, with a new field in its input. After a rollback, version 1 took it and continued as new without that field. Version 2 then found 0 in place of 7.

## Cause

A run that continues as new may go to older code, and the Go SDK ignores the fields that a type does not have.

## Fix

A run notes the version that has made its input. A Go worker with the same or a lower one encodes what it has decoded, and blocks the run if a field that is not zero or empty would be gone.
So a rollback holds up only the runs that would lose something, and those go on as soon as the newer code is there.

At first only a lower version was checked, so a field that was added without raising the version was still lost. With equal versions nothing tells an added field from a removed one, and a hold is the safe
answer to both. So it is now the removal of a field that needs a higher version, which the run's error says.

## Test

`TestOlderCodeDropsNothingOfAnInputThatNewerCodeHasMade`, and `TestCodeWithAHigherVersionMayDropAFieldOfAnInput`.

## Cost

Format and protocol: one more field in a run's row and in an activation. Each activation of a run that has continued as new encodes its input once more. A deploy that removes a field from such an input, with no higher version, blocks the runs in which it has a value. Speed was not measured.

## Relatives

- TypeScript's JSON keeps the fields that its types do not name, so that SDK is unchanged. A codec that strips them is not checked, and nor is a `CustomEncoding` that is not JSON.
- A first input is not checked. No version of the workflow has made it, and a caller may well send more than the workflow reads.

## Review

A second reader gave the comparison new fields at the top, in a map's values and in a list, which were all found, and empty ones, which were let through.
It errs toward blocking: a new `time.Time` that is zero counts as a value, and so does a name that differs only in case.
