# BU10: a backup took a damaged blob file

Found by an independent test. Only live values were read.

**Fix.** Every block is checked.

**Test.** `TestVerifyFindsDamageInAValueThatWasOverwritten`.
