# An orderly stop made a dead letter of a sound job

A handler's context was the consumer's, so a stop failed a job of 3 s at once, and that counted as its only attempt.

Only giving the job back would begin it twice at each deploy. So handlers first get `StopTimeout`, and a job is given back only if that runs out, or if
its handler fails with the end of the consumer's own context. Any other failure during a stop counts. A group's handlers get the same time.
