# KN76: two tests of the conformance suite would have excused an SDK that blocks its own loop

A review of the changes to tests found it. Both had been loosened after they failed on a crowded machine.

**Fix.** The tests of a stalling link compare the subject's lateness with that of an idle one. `TestThePythonGuidesProgram` measures each
callback's time on the processor, so it still misses one that sleeps.

**Left.** The suite still runs 24 cases at a time, and its proxy loses several replies with one cut.
[Both have their reasons](conformance-swamped-its-own-subjects.md), and every command still loses its first reply.
