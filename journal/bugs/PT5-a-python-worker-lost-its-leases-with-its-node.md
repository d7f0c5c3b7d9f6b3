# PT5: a Python worker lost its leases with its node, and on 3.11 to its user's threads

An independent test of the Python SDK found both. The runs waited three seconds, and those on probation were blamed for a crash.

**Cause.** The leases are kept by the node. Only a run that was tried alone was handed back through the next, once all the link's code had returned.
On 3.11 the brake knew only the handlers' threads.

**Fix.** The worker has every run's hold, and hands each back through its next node as soon as that run's own code has returned. If the lease has run
out by then, that takes back the crash. On 3.11, each thread that starts while a worker or a consumer runs gives the brake its state, through
`threading.setprofile`, and takes it back as its locals are cleared. Consumers now have the brake for their users' threads too.

**Rejected.** Giving up whole leases: one call that ignores its cancel would hold all runs up. Walking all thread states through `ctypes`: an
audit hook or a finalizer can let one be freed in the middle. Having the next node adopt the calls needs their watchers and time-outs there too, and was not built.

**Left.** The calls are made again. A node that only falls silent is left after 3 s, when its leases have run out. On 3.11 the brake misses threads
that are older than the first worker, and all new ones while a profiler has that hook.

**Tests.** `TestAPythonWorkerHandsItsRunsBackThroughAnotherNode`, and `test_pings_go_on_while_many_threads_compute`, which was expected to fail on 3.11.
