# Three failures on a starved machine

## Runs that had not ended 90 s after the last fault

The three trials of `mixed_test.go` ran together on two cores, beside 50 busy loops. All failed. One had runs that had lost 10 and 14 leases, and two used up their four minutes. No entry in the logs that were shown took over 0.5 s.

A second run had 60 loops for 130 s, and a probe around each renewal. At each of its 64 failed renewals in that time, the worker had sent it with under a second left that it could count on, or its own process had stood still meanwhile, for up to 10 s.
The worker shares that process with all of the trials' clients. All three trials passed about a minute after the loops had ended. So the worker was rightly taken for dead, and nothing stayed stuck.

The first guess was the visit, which lasts 1.5 s. It was wrong as the only cause, since a run at a call was stalled too. By reading, a remote step on a busy key does make no progress while a trip through the relay takes longer than that.

## The audit during a split

This was a bug of the benchmark. It asked each partition of one layout, and failed on `moved`. It now uses the driver's walk, which asks both halves. `TestRunsAreListedDuringASplit` failed before.

## `cluster upgrade` with status 3

It was not reproduced in those two runs. The command gives that status when its request gets no answer in 15 s, or when a group has no leader with the new format after 30 s. Both can follow from starvation, and the raise goes on.
The guess that it waits for a split that is only planned was wrong: the layout has the new half only once its replicas are ready.
