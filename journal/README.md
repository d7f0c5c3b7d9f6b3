# The journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.

Entries are history. Each tells what was true when it was written, so a name or a figure in one may have changed since.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is, and [docs/benchmarks.md](../docs/benchmarks.md) has the present figures.
Most of the machines were busy, so trust the ratios. "The Xeon" and "the EPYC" are virtual machines, and "the design" is the plan that we had before there was code.
A "second reader" is a model that reviewed a change which it had not written.

**Where to start.** Read [the concepts](../docs/concepts.md) and ARCHITECTURE.md for the words, and then these five:

1. [Steps across partitions](design/steps-across-partitions.md): the central promise in its hardest case, and a faster design that lost.
2. [Old and empty disks](design/old-disks.md): where we go beyond Raft, with a proof, and the bug that writing it found.
3. [Busy keys](design/busy-keys.md): why the first version collapsed, and four designs side by side.
4. [The commit cycle](design/commit-cycle.md): where a request's milliseconds go.
5. [Bugs](bugs/bugs.md): what broke, how it was found, and the test that it left.

| folder | what it has |
|---|---|
| [design](design/README.md) | One entry for each design decision. |
| [bugs](bugs/README.md) | One entry for each bug: what broke, how it was found, and the test that it left. |
| [runs](runs/README.md) | Past measurements, and the verdicts of past checks. |
| [alternatives](alternatives) | Designs that lost, as patches. |
