# US27: a required field was zero if its struct was missing too

Found by an independent test of a deploy. An order without a price was charged 0.

**Cause.** Only the members that the data had were searched, and an error's details not at all.

**Fix.** An absent struct is searched as an empty one, unless it lies behind a pointer, has `omitzero` or decodes itself. Details are checked too.

**Test.** `TestARequiredFieldIsMissingWithItsStruct`.
