# TC3: from Python 3.12 on, the brake cost a second client's consumer its leases

An independent test of the clients had 500 calls compute on one client, beside a consumer on another. All its handlers were canceled.

**Cause.** A worker spared only its own client's threads, so the other's lease thread was put to sleep like code that computes.

**Fix.** Each consumers' thread spares itself for its life, and each event loop for as long as it has a worker or a consumer.

**Test.** `test_the_brake_spares_the_threads_of_every_client`.
