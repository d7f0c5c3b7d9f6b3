# KO32: a small namespace waited behind a hog's entries in flight

[An independent test of the window](window-under-test.md#a-price-a-hogs-neighbours-wait-longer) found it.

**Cause.** The window leaves out the entries in flight, so each of those may hold a window of a hog's steps, and every command waits for them all.

**Fix.** They count again while the node's cores are full, and the leader has had steps of two namespaces in the last 10 s. One namespace alone, or a full loop beside idle cores, has the window that it had.

Three nodes with three partitions shared one core. A hog started 20,000 runs of 40 commits, and another namespace ran ten of two commits each second. Builds ran in turn with the old one, three times each.
The machine was crowded and its stolen time was not measured, so the steady figure is how many steps the hog did during the small run's p50, in thousands.

| the entries in flight | with the change | without | the hog's thousands of steps a second, with and without |
|---|---|---|---|
| **count on full cores** | 8.0, 8.3, 6.6, or 275 to 415 ms | 19, 22, 23, or 833 to 1,077 ms | 20 to 24, 21 to 23 |
| count whatever the cores | 6.5, 6.0, 23 | 27, 19, 18 | 19 to 31, 20 to 26 |
| count once entries are 25 ms late | 13, 12, 15 | the same runs | 18 to 27, 20 to 26 |
| [are short, as beside a flood of commands](../alternatives/short-entries-beside-steps.patch), with the small one coming late | 28, 18, 20 | 29, 26, 19 | 12 to 18, 12 to 17 |

The second would bring back [the cut of a cold leader's rate](../design/window-and-commits.md) for any cluster with two namespaces.

**Left.** A namespace that comes less often than every 10 s still finds the hog's runs under way, and those take seconds to thin out. A cold cluster with two namespaces on full cores may lose some of its top rate, which was not measured.

**Test.** `TestOnFullCoresAnotherNamespaceWaitsBehindOneWindowAndNotOneInEachEntry`. `TestANamespaceThatFillsTheWindowLeavesOthersTheirShare` keeps its figure for spare cores, and has one for full ones.
