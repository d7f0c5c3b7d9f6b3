# GO5: a transaction brought back what its code had deleted

An independent test of the Go SDK found it. A cart with `MarshalJSONTo` kept its pears.

**Cause.** Most checks knew only the older JSON methods.

**Fix.** They all ask `writesOwnJSON` and `readsOwnJSON`.

**Test.** `internal/client/codec/pairs_test.go`.
