# TS13: an object was stored without its private fields

An independent test of the TypeScript SDK found it. A price came back without its `#cents`.

**Cause.** An instance was refused only if it had no public field.

**Fix.** Private fields, inherited fields, and getters that show data kept elsewhere are refused. A private cache needs
a `toJSON` unless it is filled with `??=` or `||=`. A first version took a getter that calls a private method for hidden data.

**Test.** `sdk/typescript/test/options.test.ts`.
