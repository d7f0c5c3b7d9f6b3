# Python crashed on a message class that had been freed

**How it showed.** Once in CI, the Python subject of `TestStories` died of a segmentation fault. The kernel's log had the address: `type_dealloc+12`, on a thread other than the main one.
The bad pointer was a heap address shifted by 12 bits, which is what glibc writes into a freed chunk. So a *class* was freed twice.

**Cause.** The SDK kept five of its message classes. Protobuf (upb) keeps the others only in a table of bare pointers, so the collector freed them, and they were made anew on demand. Generated modules keep all of theirs, and never meet this.
Any finalizer lets another thread run within a collection, and that led to two crashes.

- In 3.11 a collection can begin while a class is being made. Two threads then each make one, under the same key. The end of the second removes the entry of the first, and leaves its own. This gives the very instruction of the crash in CI, in 8 of 8 seeds.
- A thread takes a class from the table that the collector has already cleared, and follows its null descriptor.

**Fix.** `_wire.py` makes every class and descriptor at import, and keeps them. The objects for a message's parts are in the same table, so the consumers' thread now gets a copy of the layout, which was the one message whose parts two threads read.

**Test.** `test_a_thread_decodes_while_another_collects_garbage` crashes at that instruction without the fix.

**Wrong guesses.** Frames of other threads, closing coroutines, and the known bugs of context variables. A low threshold with a short switch interval crashed nothing: the switch must come at one of a few points within a collection, so the test puts it there.
