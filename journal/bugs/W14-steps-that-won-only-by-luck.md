# W14: three kinds of step on a busy key won only by luck

Found by `TestAStepEndsTheSameWayWhereverItsDataIs`, whose story `endings` waited in vain for three minutes in two whole runs of the tests.

**How it showed.** A step read a key that others swapped without rest, in another partition than its run. It lost again and again, and was put off. Played alone, the story took over 45 s in six copies of six, and in Go it was as slow before the last fixes.

**Cause.** Each of three paths judged the step's reads without a turn on the busy key.

1. Asking for the version of *any* key switched turns off for the whole function.
2. A site's final refusal, such as a counter's bound, was dropped, and the attempt was sent again through home with its old reads.
3. An attempt that had touched two routes got no visit, and in Go it also closed the one that it had.

**Fix.** In both SDKs, a version switches turns off only if it is that of the first key, of the one that was lost on, or of one that was read in turn. The final refusal that home has heard of stands.
A visit is asked for on the route of the key that was lost on, and stays open while the mistake's reads are confirmed. The story now takes 2 s.

**Test.** That story, which is unchanged. Without the fix it fails only now and then. In Go, `TestAStepOnABusyKeyElsewhereEndsWithoutLuck` has one step of each kind, and the first and third never end without the fix. The second passes without it, so only the story has shown that cause: it stood at its bound until that was mended.

**Cost.** None was measured. No tester has tried to break this fix.

**What is left.** A function that asks for the version of its first key still takes no turn, as [the guide](../../docs/guides/busy-keys.md) says of `Lookup`.
