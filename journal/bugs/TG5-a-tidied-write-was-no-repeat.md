# TG5: a tidied write was no repeat of itself

Found by an independent test of the rule for writing back. A start and a keyed put were refused after the SDK's upgrade, or if the type filled in the present time.

**Cause.** A first write sent one reading of the value, and not the caller's bytes.

**Fix.** Only a text's case and the space around it are tidied. A repeat that is refused tries the caller's bytes. TL9 is what remains.

**Test.** `TestAFirstWriteIsOnlyTidied`, `TestATrimmedWriteRepeatsOneThatWasSentUntrimmed` and `converted.test.ts`.
