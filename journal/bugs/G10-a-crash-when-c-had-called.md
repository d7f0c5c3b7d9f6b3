# G10: a request crashed the process if C was among its callers

Found by the review of the whole system at `83aab9c`.

## How it showed

On amd64, any request from a function that C had called, such as a hook of a C library, ended in a segmentation fault.

## Cause

Each request looks for marks on its caller's stack. It did so by following frame pointers in assembly, and beyond a callback those lead into frames that have none.

## Fix

The assembly is gone. Every platform uses `runtime.Callers`, as the others already did.

## Test

`TestTheClientWorksInAFunctionThatCHasCalled`. It needs gcc, which `make test` installs.

## Cost

One search of a stack with about 20 frames took 12 to 25 ns, and now takes 1.1 to 1.9 µs (three runs each, on a busy machine). A request makes two or three, and so does a step. When the assembly came in it [saved a worker 4 to 5%](../design/client-cost.md), and there have been more searches since. The cost to a whole worker was not measured again.

## Relatives

Callbacks on Windows, and from libraries that call C without cgo, are covered too, since no build tag is involved. They were not run.

## Review

A second reader found that the test was skipped without gcc, and also if its program did not build. It now fails in both cases. It passed with gcc.

## Later

The searches took 8% of a worker, so [frame pointers came back](../design/cheap-workers.md), bounded by the stack. The same test passes.
