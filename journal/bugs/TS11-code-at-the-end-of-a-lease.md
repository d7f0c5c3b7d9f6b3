# TS11: a short block lost a lease that was nearly over

An independent test of the TypeScript SDK found it. A call of 0.9 s was made twice.

**Cause.** Code started if any time was left, but the renewing thread acts only once a turn is long.

**Fix.** Code starts only with a second left, unless the link is too slow for any renewal to leave that.

**Test.** `sdk/typescript/test/own-time.test.ts`.
