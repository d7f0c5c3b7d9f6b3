# TK5: a TypeScript call that awaited only promises never heard of a cancel

An independent test of SD18's fix computed in pieces of 0.1 s, with no I/O between them. The call charged after its successor's refund.

**Cause.** The renewer's thread had the news, but the event loop took it in only at the end of a turn, which a chain of promises never reaches.

**Fix.** The hook that sees each await queues the same catching up as a microtask, every half second of a turn. It reads no further clock.

Timers do not run in such a chain, so at first an attempt heard of its own time-out only once the turn ended. Now the code that has run in a long turn
looks at its clock at each catching up. That only aborts its signal: to abandon it there would fail a late success that was recorded before.

**Test.** "a call that awaits only promises hears of a cancel", of a terminate, and of its time-out.
