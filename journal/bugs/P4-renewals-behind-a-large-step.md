# P4: on a narrow link, a worker lost its lease to its own step

Found by the review of the whole system at `83aab9c`.

## How it showed

A step of 3 MiB at 6 Mbit/s arrived after its lease had ended, five times. The run was then paused as one that kills workers, though none had died. Both SDKs did this.

## Cause

Renewals went down the same connection as steps, in order. And with several nodes, a client leaves a link that has given no answer for 750 ms, which is before such a step has arrived.

## Fix

A client that renews leases opens one more connection, the lease link, which carries nothing else. It does so in the background, and renewals take the usual way while it has none.
A call of 64 KiB or more that has lost its link gets twice the patience on the next, which is not left for its silence meanwhile. [The protocol](../../docs/protocol.md) has both rules.

## Test

`TestAStepThatTakesLongToSendIsNotTakenForACrash`, and `TestAWorkerDoesNotLoseItsLeaseToALargeStepOnANarrowLink` for both SDKs, with one node and with three.

## Cost

A worker with runs, a consumer that extends leases and a group member each keep one more connection, also with `OneConnection`. Renewals go through that connection's node, where they used to go straight to a leader.
A client with a large call under way is slower to leave a second node in a row that is connected and silent. A large step is still sent more than once. Speed was not measured. No format or message has changed.

## Relatives

- A job's extensions and a group's syncs take the lease link too.
- The tests narrow each connection by itself. Where both share a router whose queue holds seconds of traffic, renewals still wait in that.
- A worker that is cut off or frozen in four probations in a row still counts as having died, as [the guide](../../docs/guides/crashes.md) says of kills.
