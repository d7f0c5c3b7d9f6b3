# In TypeScript, a backlog and a synchronous handler starved every lease

Found by a tester of the clients, on real processes and with no fault.

## How it showed

- F1: a group's member with 1,000 records to catch up on, and a handler that blocked for 12 ms, never synced. It lost its lease, joined again, and handled the same records for ever.
- F2: `consume` with a handler that blocked for a fifth of the lease began most jobs of a pop after their leases had ended. All 16 jobs succeeded three times, and became dead letters.

## Cause

The SDK went through a page of records, or the jobs of a pop, in microtasks. No timer or socket ran meanwhile, so no sync, ack or extension was sent. And `consume` did not look at a lease's age before it called the handler, as Go's does.

## Fix

`turnDue` makes the event loop turn once 10 ms have passed without that. It is asked before a group's handler, a queue's handler and a step's code, and before a read, a watch or a merged list yields an item.
A job whose lease was last confirmed over a third of a lease ago waits for its extension, and is given back if that fails.

## Test

`sdk/typescript/test/blocking-code.test.ts`. All five of its tests fail without the fix.

## Cost

One look at the clock for each item, and two turns of the event loop for each 10 ms of unbroken work. Neither was timed.

## Relatives

- Go runs its leases in goroutines of their own.
- Handlers that first wait for one common thing, and only then block, still run back to back, since the SDK does not resume them ([I1](I1-an-await-before-the-blocking-part.md) has narrowed that). So does one handler that blocks for longer than a lease.
