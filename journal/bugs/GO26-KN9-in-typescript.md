# GO26 and KN9 in TypeScript

A comparison with the Go worker found both.

- A run left its worker with the retry of an attempt whose code was still running. If that code then killed the worker, home could not
  suspect the run. The worker now holds it through the back-off, for up to five minutes, and asks home about it once a second.
- Home refuses a branch's late success while another branch has a call open. The worker sent it only once, so the call waited out its
  back-off, and another worker would have made it again. It is now sent again each second.

**Test.** The last two in `sdk/typescript/test/left-running.test.ts`.
