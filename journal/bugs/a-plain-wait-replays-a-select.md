# A plain wait could take a select's outcome for its own

Say that a wait for the signal "paid" becomes a select named "paid", with no version, and that the deploy is then rolled back. Both are wait steps of one name.
So the old code replayed the select's event, and took whichever case had ended it, such as a withdrawal, for the payment. A second reading found it. It was never released.

## Fix

A wait without sources that meets an event with one blocks its run as a mismatch, in Go's worker, which also serves Python, and in TypeScript. The story `selects` has the sequence.
It was run only with the fix. Workers of format 5's SDKs know nothing of sources, and are still exposed, so the guide asks for a version around such a change.
