# A TypeScript step that blocked for 3 seconds was never recorded

A block of 5 s sent an invoice four times and paused its run. The thread renewed only when it was asked to between two callbacks.

A longer lease would slow every takeover. Renewing whenever an attempt is open would let a hang in other code keep the runs. So the event loop
notes in shared memory how long the callback that is running may block, and the thread, which has the renewals in advance, judges by that.
The price is that an endless loop in a step keeps the worker's runs until the step's time-out. The thread's cost was not measured.

A bundle lacked the thread's file. `Function.toString` breaks under bundlers' helpers, so the build embeds the thread's code as a string.

The bundled test first failed on a warning: an empty lease on another partition had run out. That is wanted, and is no longer logged.
