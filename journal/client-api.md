# What the client's calls look like, and what its errors promise

## One method, in or out of a transaction

`Put` should be the same call on its own, in a transaction and in a workflow step. The trouble is results: an
add's sum or a popped job exists at once in the first case, and only after the commit in the others.

- Two sets of methods would double the surface.
- Returning a zero inside a transaction would be a wrong answer that looks right.
- So each operation takes a `Scope` (`client.With(ctx)` or a `*Tx`), and writes with an answer return a
  `Result`, which gives an error when it is asked too early. The price is `.Err()` or `.Get()` after such a write.

Inside a `Tx`, a swap is judged by reading, and the read becomes the condition. Passing the swap's own condition
on would leave a conflict ambiguous: did a read go stale, which another run mends, or did the swap fail, which
it does not? Now every conflict means "run again".

## Lists need no cursor for each partition

Keys, schedules, dead letters and runs each have one order over the cluster, so a page's last item is the whole
cursor, and a split cannot spoil it. Job numbers and creation times tie across partitions, so a page never ends
within a tie. Only a watch needs a position for each range of slots. Splits do not exist yet: the tests play one
by rewriting the layout between a driver and a real node.

## "Not applied" has to be earned

A node holds a command for 1.5 to 2 s while it looks for a leader. A driver that retries up to its deadline
therefore nearly always has a copy outstanding when that comes, and must say "outcome unknown" about a write
that a minority plainly refused. Reading the gateway showed that the first version would, and it also closed the old connection as soon as it
moved to another node, with the same effect. Now it skips an attempt that would probably be cut off, and lets
an old connection deliver its refusals. That gives up the last two seconds or so of a deadline, and only after
a refusal that took about as long. A command without a deadline, or one whose partition works on the new connection,
does not wait for the old one ([recovery.md](recovery.md)).

Over HTTP an unknown outcome is never a 503, since proxies repeat those. And unknown JSON fields are refused,
where the library's default drops them: a misspelled `ifVersion` would have made a swap a plain put.

## Cost

A profile of `keelson bench kv` on a busy machine showed about 16 µs of client CPU a put, with no hot spot: about
a quarter was garbage collection, half of that scanning 2,048 goroutine stacks for a very small heap. The
benchmark now raises its own GC target.

## A fault found by accident

Under a load of 150, tests that stop a node right after founding hung. A new replica has no witness, so it
waits to hear from all of its peers, and the stopped one had not answered yet. Founding now returns only when
every replica takes part.
