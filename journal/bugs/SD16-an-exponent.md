# SD16: TypeScript wrote 10^21 back as `1e+21`

Found by an independent test of the SDKs. Go could no longer read its `big.Int`.

**Cause.** A whole number counted as held if it came back with an exponent.

**Fix.** The read is refused. Go refuses the write, and Python puts the digits back.

**Test.** "a whole number that would come back with an exponent is not read", and `TestTypesWithoutMethodsConvertNothingEither`.
