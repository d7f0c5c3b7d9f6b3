# A call of over 30 seconds had its effect without end

A call of 35 s with default options mailed its report three times in 110 s, and was never recorded. A time-out of 30 s met attempts without end.

Nothing tells a slow call from one that hangs, so some bound must stay. These options were weighed, and only the last was built.

- Record a late success. The second attempt has begun by then, and a call that heeds its context never succeeds.
- Double the time-out at each failure. Ten quick errors would then give a hang 85 hours.
- Count time-outs in the open step. That needs a new field, and does nothing in format 5.
- Begin at five minutes, and add the time for which the step has been due, at most doubling. Both inputs are in the log already.

A call of over five minutes can still have its effect more than once, and a hang now delays a retry or a cancel by five minutes.

A stopping worker gave calls one second. It now gives `StopTimeout`, 25 s, which is under the 30 s of Kubernetes. An attempt that is cut short
after that is not counted, since a deploy would otherwise fail runs. So `MaxAttempts: 1` still does not mean at most once.
