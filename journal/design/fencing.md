# Fencing a worker that has lost its runs

A worker can freeze at any point and wake a minute later, sure that it still holds its runs. By then they must have
moved on, within 5 s, and nothing that it sends may count.

## One lease for each worker and partition, one epoch for each claim

A lease for each run would put an entry on the agenda, and take it off again, at each of a partition's 6,400 claims a
second, and would need renewing during every slow call. So a worker has one lease on a partition, and each run names the
lease and an epoch, a number that is new with each claim. A step, a yield, a finish and an awaited outcome pass one check:
the epoch is the run's, and the lease's row exists. The other design was not built.

Both halves are needed, and removing either fails a test.

- The epoch fences a hold that ended while the lease lived: after a hand-back, a pause or a terminate.
- The lease's row fences at once. When it is deleted, its runs are made ready 128 at a time, so that a worker with
  thousands holds up no entry. Until a run's turn comes, its epoch is still the old one.

## When a lease ends

Only when the agenda finds it over, or the worker gives it up, or calls it [spare](many-partitions.md) while it holds no run. A command never compares it with a clock. A renewal
that arrives late, but before the agenda has called, succeeds, which is safe because nobody else can have had the runs.

- It is counted on the steady clock, which never runs faster than real time, so a jump of log time cannot end it while
  the worker still counts it as live.
- A new leader waits a full length from its first entry. Nobody could renew during the election, and otherwise a slow
  one would take every run from every healthy worker.
- A renewal only changes the lease's row. The agenda calls at the old time, and moves itself.

## What fencing does not cover

A step that home has sent to another partition is finished whoever holds the run, and the next holder finds it in the
history ([steps-across-partitions.md](steps-across-partitions.md)).

A worker that froze just after checking its lease still makes its outside call when it wakes. It cannot record the
result, and the call has the same idempotency key as its successor's. The key comes from the run's incarnation, a hash
of the run id and of the request that started the run or pushed its job. For a child it is the parent's incarnation
and the step's place, and not the id of the worker's request, which would differ if the step were repeated.

A cancel does not fence. It would lose the result of a call that is under way, and then nothing would know to
compensate it. For the same reason it ends a retry that is backing off, but not one whose attempt may have begun.

## A pause fences at once, but frees the run later

A pause first released the run outright. That fenced the worker's steps, but left its lease alive, and the lease is all
that a worker checks before it starts a step's code. So after a pause and a resume, a second activation could record a
call while the first was still slow between two steps, and the first then made that call again. We found it by reading,
and `TestResumedRunWaitsForTheWorkerThatItWasTakenFrom` failed on the first try.

Now a pause only revokes the hold: nothing is accepted under it but a yield, and the run can be claimed once that has
come or the lease has ended. The price is that a resume waits for a call in progress. The alternative, naming revoked
runs in each renewal's answer and holding a resumed run back for one lease length, was not built.

## Letting go without losing a wake-up

A worker yields because every branch waits, and at that moment a signal may have just ended one of those waits. So the
run counts its news, the yield says how much the worker has seen, and if there is more the run is ready again at once.
A wait that yields in the same entry has no such number. On the main line it needs none, since nothing else is open. In a
branch, any news since the claim makes the run ready again, which costs a replay at worst.
