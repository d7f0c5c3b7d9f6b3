# PT5: calls that computed on many threads cost a Python worker its leases

Found by an independent test of the Python SDK. 200 calls that waited and then computed were made 800 times.

**Cause.** The thread of the pings had to win the interpreter's lock against them all, several times for each ping.

**Fix.** In `_brake.py`, lookouts notice that they wake late. A tracing hook then has the handlers that compute sleep in a line, so that few want the lock at once. Consumers share it. From Python 3.12 on, a worker's hook also reaches the threads that the user's code starts.

**Left.** On 3.11 a hook is set through a thread's state, and that of a stranger may be freed at any moment. A thousand threads that all wake at one instant still swamp the interpreter.

**Wrong guesses.** Beginning fewer calls cannot help, since they all wait before they compute. A lock around the list of handlers kept the lookouts out just when they were needed. A switch interval of 0.2 ms still left gaps of 2 s among 200 threads, and cost four fifths of their work.

**Test.** `test_pings_go_on_while_many_calls_compute`.
