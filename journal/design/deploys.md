# Deploys

A call is made before it is recorded, and the booking cannot afford a commit to say that it is about to be. So when a worker is lost, nobody knows whether it had begun the run's next call. If the code changes just
then, the next worker must still make that call, under the same key. At `3933419` it did not: keys came from step numbers, and `Version` gave the new path to any run whose history ended at the question.

## What a key and a path must survive

The guide called all of these safe behind a version: adding, removing, renaming and reordering steps, raising the version, and taking the question out later. Each can meet a call under way, in a loop, a branch,
a child or a compensation, with old and new workers in any order.

| option | what breaks it |
|---|---|
| Record each call before it is made | Nothing, but it costs every booking a commit. Not built. |
| Keys from a step's name and occurrence | A rename, a replacement or a removal: the new path never asks for the old call. A new call of the same name takes its key. |
| Markers, and the old path for any run whose holder was lost at the question | The lost holder may have had the new code. An ordinary crash would then send a new run down the old path, months after the deploy. Not built. |
| The same, but only if the two workers' builds differ | Two builds that both have the question look like a deploy of it, and one binary with a switch does not. Not built. |
| **A version that the worker declares** | Forgetting to raise it, which is an error as soon as the code asks for the new number. |

Markers have one more fault. Code from before a change and code from after its clean-up both lack the question, and the first must give the run up while the second must go on with it. Nothing that they do before
the paths part tells them apart. So the code has to say which it is, and then a number for the workflow is simpler than a set of names: it orders workers, and a claim can compare it.

We kept the keys from names as well. They cost nothing, and save a call when someone adds a step and forgets the version. With the declared version's rule planted out, so that only they were left,
`TestACallUnderWayKeepsItsKeyThroughADeploy` found wrong calls or keys 21 times before it was stopped, and a minute of `make chaos` found 12 calls with a second key and 9 bookings with the wrong number of charges.

Everything else that comes from a step's position, such as a child's incarnation, a job's origin and a lease's secret, comes into being in the entry that records the step. So it is never under way. Random seeds are
recorded. Only a restore can make such a step happen twice, and [the guarantees](../../docs/guarantees.md#4-a-recorded-step-never-runs-again) say what that asks for.

## The rule

Steps are stamped with the run's version, and the question is answered by the next step's stamp, so it needs no record of its own. A claim raises the run's version to the worker's, unless a holder was lost since the run
last waited. A run is bound to the new version only when the code is told yes. The next step carries that, and if it is a call, the call is opened first: one commit, once for each run and version, and only behind a
question. Binding a run as soon as a new worker claims it would save that commit, but a rollback would then strand every run that the canary had touched.

One no is final for that version, and all branches share their parallel step's answer. Otherwise a change that moves a call, and so asks twice, could make it in both places.

## Reaching a worker that can

| option | why not |
|---|---|
| Hand the run back, with a back-off | With one new worker among twenty, it takes twenty tries on average, with a delay that doubles. |
| A ready line for each version | It does nothing for a panic or a mismatch, and every claim must look for the lines. |
| **One line of blocked runs, and a cursor in each lease** | |

None of the first two was built. A claim moves a run that it is too old for into the blocked line, so an old worker never sees it. A run that fails in a worker joins the line's end, and remembers that worker, up to 64.
Each lease goes through the line once. So a blocked run costs one replay for each worker, and then one for each back-off, which grows to five minutes. A workflow without blocked runs pays one more lookup of an absent row for each claim.

The worker's `code_id` is random. When runs are pinned to builds, a build's id can take its place, and a fleet will then try a blocked run once in all.

## Cost, and the check under faults

`BenchmarkBooking`, four times each in turn on a crowded machine, gave 64.8, 73.3, 72.8 and 71.2 µs a booking on each replica before the change, and 68.0, 67.8, 71.0 and 75.0 after it. It made the same number of
allocations. The worker's CPU and the booking's latency were not measured.

`make chaos` now rolls out one version of the booking after another: a canary, its rollback, a full rollout, a full rollback and the rollout again, by kills and by stops. Each version renames the charge, and adds or removes
a call in front of it. Nobody resumes a booking. In two minutes with seed 3, deploys restarted a worker 49 times, and 88 attempts at a charge came from another version than its first, all under the same key.

## Wrong guesses

- We first let a lost holder keep any run on the old path. But a blocked run is tried again and again, so sooner or later a worker is stopped while it holds one, and the fix behind a version then never applied.
  A conformance story failed so on a busy machine. The holder of a blocked run now opens each call first, so its loss leaves no doubt.
- A cursor alone misses the runs that other workers hold as it passes. That is why a run moves to the end, and why it needs the list of those who have tried.
