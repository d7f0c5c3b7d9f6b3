# TY2: TypeScript refused objects whose data was all public

Found by an independent test of the fix of TS13, which had caused it.

**Cause.** Any use of a private name in a class's text counted as hidden data.

**Fix.** Static members, accessors, methods and caches that fill themselves do not count. A field that is filled with `??=` and is no cache is lost again, as in the last release.

**Test.** `sdk/typescript/test/options.test.ts`.
