# TK5: a TypeScript call that awaited only promises never heard of a cancel

An independent test of SD18's fix computed in pieces of 0.1 s, with no I/O between them. The call charged after its successor's refund.

**Cause.** The renewer's thread had the news, but the event loop took it in only at the end of a turn, which a chain of promises never reaches.

**Fix.** The hook that sees each await queues the same catching up as a microtask, every half second of a turn. It reads no further clock.

**Left.** Timers do not run in such a chain, so its attempt's own time-out aborts the signal only once the turn ends.

**Test.** "a call that awaits only promises hears of a cancel", and of a terminate.
