# SD11: a record that was moved lost its stored enum, or got another's

Found by an independent test of the SDKs. Older code moved a trip's legs on, and one leg got the other's mode.

**Cause.** Stored forms were sought at their old paths.

**Fix.** [The rule for writing back](../design/writing-back.md) refuses a fallback that was taken, and knows a time by its value.

**Test.** `TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused`, in all three SDKs.
