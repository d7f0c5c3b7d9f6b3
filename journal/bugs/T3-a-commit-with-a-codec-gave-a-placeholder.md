# T3: a TypeScript commit with a codec gave a placeholder

Found by the review of the whole system at `83aab9c`.

## How it showed

A commit that returned a write's answer, and had a `codec`, gave `{ resultOfEffect: 0 }`. A commit that returned stored data of that shape got a write's answer in its place.

## Cause

The marker was recorded under every codec, but resolved only under `json`, and could not be told from a user's value.

## Fix

The marker is resolved under every codec. A result of the user's that has a marker for one of the step's writes in it is refused, which blocks the run.

## Test

`pending-with-codec.test.ts`.

## Cost

A commit that writes cannot return data with such a marker in it.

## Relatives

Go may record the marker within a result. A TypeScript worker that replays that step now blocks the run with a mismatch, so that it is offered to other workers.

## Review

A second reader gave a TypeScript worker a result with the marker within it, by way of a payload codec. The run was blocked with a mismatch. That is now in `pending-with-codec.test.ts`, and fails without the check.
