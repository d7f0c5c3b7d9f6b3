# UC4: copies of the TypeScript SDK from two releases cannot share a client

An independent test of the clients declared keys and queues in a package with one release's SDK, and connected with the other's. Reads threw a `TypeError`, and a consumer ended its process. It is open, and `make open-checks` shows it.

**Cause.** A handle calls the internals of whichever client it is given, and the refusal of plain values has changed those.

**Why it stays.** To keep the old internals working would be code for old programs alone. To refuse a second release as it loads would break programs whose copies share nothing, and the last release cannot refuse anything.
The changelog has the step.
