# In Python, a handler that lost its lease used no attempt

The second recorder found this with Python consumers on starved cores, in seed 180010. It broke D42 234 times: one job was handled eight times as attempt 1.

A consumer cancels a handler when it cannot extend its lease in time. It then gave the job back as unseen, as it rightly does at a stop.
If the extension had only been slow, the lease was still live, and the attempt was taken back. So a job whose handler starves its own process might never become a dead letter.
Go and TypeScript give such a job back only at a stop. The earlier round had more cores, and showed nothing.

That cancel now fails the attempt, unless the handler had yet to begin, or a stop had already cut it short.
We did not make it depend on whether the consumer is stopping, since a lease can also lapse while a stop lets its handler finish.
`test_a_handler_that_is_cut_short_by_its_lease_uses_an_attempt` fails without the fix.
