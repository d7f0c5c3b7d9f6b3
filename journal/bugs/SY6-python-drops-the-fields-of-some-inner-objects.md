# SY6: Python drops the unknown fields of some inner objects that it has not touched

An independent test of [the fix of GO6](GO6-GO14-in-typescript-and-python.md) found it. A first input's item lost its discount at a continue-as-new
if it was in a set, a pydantic `RootModel`, or a dict with times as keys. By reading, format 9 drops such fields everywhere.

**Cause.** `places_in` skips sets, names a key otherwise than it is stored, and gives a `RootModel` a level that its JSON lacks.

**Not fixed.** There was no time to try. Deploy a new field everywhere before anything writes it.

**Test.** `make open-checks BUGS=SY6` shows it.
