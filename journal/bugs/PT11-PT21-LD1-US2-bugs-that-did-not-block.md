# PT11, PT21, LD1, US2: Python's lists of exceptions had gaps

Found by independent tests of the Python SDK. A typo within a `TaskGroup` and a refusal before a format's raise were recorded as failures. An unknown result type raised an error that the workflow could catch. `sys.exit` in a step stopped every worker in turn.

**Fix.** Typos are looked for within groups, and `needs_format` is kept. Whatever a step raises beside its outcome blocks the run. So does an exit, unless a signal's handler made it.

**Test.** `test_a_bug_leaves_nothing_in_the_history`, `test_a_call_that_needs_a_newer_format_blocks_its_run`.
