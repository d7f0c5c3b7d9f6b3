# The fuzzer took an undecided wait for a missed timer

Seed 523 of `TestWorkGoesOnAcrossARaise` failed with "timer". The check was wrong, and the view right.
A signal had come while the clocks disagreed, so the wait was undecided. Its run is then due when it looks again, which may be after the deadline.

The check now goes by that time, and lets only such a wait leave its signal unread. In return it demands that the wait has both a signal and a deadline,
and looks again within five seconds or at the deadline.
