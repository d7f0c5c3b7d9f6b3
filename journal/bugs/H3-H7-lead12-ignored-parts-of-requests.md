# Parts of HTTP and gRPC requests were ignored

Found by the review of the whole system at `83aab9c`.

## How it showed

- H3: over gRPC, most methods ignored a field that they did not know, among them `Commit`, `Terminate` and `Tokens/Create`.
- H7: `Cluster/Split`, repeated under one idempotency key, split again.
- Lead 12: a query string such as `?ifVersion=7`, an empty `Idempotency-Key` and an empty `Keelson-Namespace` were ignored. A stream's response and a refusal at the door had no `Keelson-Session`, so a client that passed on the last one lost its session.

## Cause

Only a partition looked for unknown fields, and only the interceptor of the data services for the headers.

## Fix

- The interceptor `KnownFields` refuses an unknown field or enum value at any depth, on every public service and stream. It passes over a layout, and the services between nodes do not have it.
- The operators' writes refuse an idempotency key.
- A query string and an empty header are `invalid`.
- Every response begins with its request's session. A stream's names a partition that no layout has, which makes later stale reads linearizable: its header is sent before the records that it would have to cover.

## Test

`TestNoMethodIgnoresAFieldThatItDoesNotKnow`, `TestASplitThatIsRepeatedUnderOneIdempotencyKeyIsMadeAtMostOnce`, `TestWhatWouldBeIgnoredIsRefused` and `TestEveryResponseCarriesTheSessionOn`.

## Cost

Some requests that were accepted are refused. A client that passes on a stream's session has no stale reads until it sends `new`. Each request is walked once more, which was not timed.

## Relatives

- `Tokens/Create` refuses a key too, since a repeat could not get the secret.
- The lone `setLimit` of lead 12 is refused with [H2](H2-lone-effect-in-a-transaction.md).

## Review

A second reader read the checks, and the console's calls, which send no empty header and no query string, and ran the tests. `rights_test.go` still visits every route, and gives its query string only to the profiles, which read it.
