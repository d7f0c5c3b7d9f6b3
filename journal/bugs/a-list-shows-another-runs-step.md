# A list of runs showed another run's open step

Once runs were objects, a run's one open step lay in its draft, which is borrowed until the next item. A run's description pointed to it.
Most answers are encoded at once. But a list that runs out of its slice of time is kept, and goes on after other work.
Its runs then showed the steps of whichever runs were loaded next, of any namespace: their names, signals and last errors. It was never released.

A second reading found it. The oracle had not, since it compares each answer at once, and the fuzzer threw its sliced pages away.

## Fix

A description copies that step. `TestAListThatTakesSeveralSlicesShowsEachRunsOwnStep` failed before.
To copy each page when it is put aside would cover every list, but would copy a long page once for each of its slices.

Three checks now look for the whole kind:

- With `keelson_invariants`, the end of an item overwrites its scratch and zeroes what it borrowed.
- The fuzzer keeps each answer until after the next entry, and encodes it again. With the first check, each of ten seeds found this bug.
- The fuzzer's twin foresees each entry, and the entry's bytes are wiped once it is applied.

They found nothing else. The pools of package `flat` are not spoiled, so only their reuse would show a pointer into them.
