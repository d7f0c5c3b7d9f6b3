# US23: Go wrote a fallback over a map's key in an edited item

Found by an independent test of a deploy. The price for `ferry` became that for `unknown`.

**Cause.** The search through edited items passed by members whose values convert nothing.

**Fix.** [The rule for writing back](../design/writing-back.md) has no such search.

**Test.** `TestAConvertedValueIsRefusedWhateverTheCodeDoes`.
