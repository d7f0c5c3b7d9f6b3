# CY3: TypeScript refused an object whose getter reached a private method through another

An independent test of older programs found it.

**Cause.** Getters are tried on a copy, which has no private methods. Only one that named such a method itself was spared.

**Fix.** So is one that fails on the copy for lack of a private member. Private data is found by another check.

**Test.** "a getter may reach a private method through another", in `sdk/typescript/test/lost-values.test.ts`.
