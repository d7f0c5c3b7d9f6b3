# P1: a write that had applied failed with an error that matched `ErrNotApplied`

Found by the review of the whole system at `83aab9c`.

## How it showed

Two requests shared an errgroup. One failed with a conflict, which cut the other short after it had applied. That one's error matched `ErrOutcomeUnknown`, and also `ErrNotApplied` and `ErrConflict`.

## Cause

The driver wrapped the context's cause into the request's error, so `errors.Is` went on into the other request's error.

## Fix

A request's error has only the text of its context's cause. It still matches `context.Canceled` or `context.DeadlineExceeded`.

## Test

`TestAnErrorDoesNotMatchTheCauseOfItsContext`, `TestAnErrorDoesNotMatchThatOfACodecsOwnRequest`, and `abort-reason.test.ts`.

## Cost

`errors.Is` no longer finds a cause of the user's own in a request's error. `context.Cause` has it.

## Relatives

- Another client's `unauthenticated` no longer becomes this request's code, and a step is no longer judged by borrowed codes: both came from the same chain.
- A payload codec that failed with the error of a request of its own made a `Get` of a key that exists match `ErrNotFound`. Such an error is now kept as text too.
- In TypeScript the signal's reason stays the error's `cause`. It no longer decides the code, nor whether a step's failure is final, nor which codes are recorded.

## Review

A second reader canceled a put, a transaction, a pop, an `Execute` and a watch in Go, each at three moments, with another request's conflict as the cause. No error matched `ErrConflict`, or both outcomes.
