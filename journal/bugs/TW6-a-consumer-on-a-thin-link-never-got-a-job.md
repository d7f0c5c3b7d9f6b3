# TW6: a consumer on a thin link never got a job

An independent test of the SDKs on thin links found it.

**How it showed.** With two partitions and 2 Mbit/s, a Go consumer received 40 MB of a backlog of 16 MB, and handled no job.

**Cause.** A pop gave a partition up after at most 16 s, even while the answer was arriving. The answer to the abandoning copy had the jobs again, and the next pop waited behind both.
TypeScript did the same, and so did Python, after at most 32 s.

**Fix.** In all three, a pop's patience runs only while no slow answer is arriving. A client cannot tell whose answer that is. That [kept a pop with a partition that was down](TZ2-TZ4-holes-in-the-repairs-of-clients.md).

**Test.** `TestAPopWaitsForAJobThatIsArriving`, in the conformance suite.
