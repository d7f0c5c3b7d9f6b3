# G11: idempotency keys were kept by slot

Found by the review of the whole system at `83aab9c`.

## How it showed

Two writes under one key, on two routes with the same slot: the second failed with `idempotency_mismatch` at every repeat.

## Cause

The record's name had the key and the slot, but not the route.

## Fix

The name has the route too. A namespace with one route keeps one record for all names.

## Test

`TestAnIdempotencyKeyIsKeptForEachRouteEvenInOneSlot`.

## Cost

Format: the record's key is longer by the route. Speed was not measured.

## Relatives

The rule is the partition's, so this mends both SDKs, HTTP and the command line, and tenants that count their keys alike.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, two routes of one slot, and pushes without a route, were written under one key from TypeScript and over HTTP, and again after a split. Each applied once. With the fix taken out, its test fails.
