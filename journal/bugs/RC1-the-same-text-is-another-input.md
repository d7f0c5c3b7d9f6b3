# RC1: The repeat of a start is refused as "another input" if that input is a text such as "10045"

Found by a record of requests that are repeated through other interfaces. A repeat with a number as its text was refused.

**Cause.** A start quoted it, and a push did not.

**Fix.** Go's push with a run id quotes too, and home takes both spellings for one input. So it takes the number 1 and the text 1
for the same as well. Home and the record of an idempotency key now compare all JSON payloads in one spelling (`view/spelling`), which
costs each keyed write a pass over its payload. Digests under a codec are still those of the bytes.

**Test.** `TestARepeatOfWhatAnotherSDKHasSpelledIsTheSameRequest`, `TestOnlySpellingsOfOneValueAreTheSame` and
`TestAJobAndAStartWithTheSameTextAreRepeats`.
