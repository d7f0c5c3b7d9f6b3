# Tokens

Each request must be held to a right on a namespace. That may cost the main job about 1% of its 80 µs a step, must work
while the directory is down, and must not turn "outcome unknown" into a lie. Figures are from Go benchmarks on one core
of the 32-core machine, under a load of about 30. [docs/security.md](../../docs/security.md#tokens) says what users see.

## Where they are kept

In the layout. It is already changed by compare-and-swap, spread by gossip and saved by every node, and a record of
their own would have needed all three again. 1,000 tokens, the limit, with short names make it 62 KB larger, and taking
them out for clients costs a node 0.2 ms for each new layout. A token is 128 random bits or more, so a plain SHA-256 is enough.

Gossip alone would have a node call a token unknown that was made a moment ago. So a token's id, which its text shows, is
the version of the layout that it first was in. A node that has that version has the last word. One that has not reads the
directory first, and if it cannot, it says `unavailable`, so that the client tries another. Anybody can make up a high id:
such callers share one read, and a node makes at most 20 a second.

A revoked token stays in the list until its name or its room is needed. Were it deleted, `revoke` could not tell a
repeat from a misspelled name, and it must be repeated to learn whether a silent node has heard by now.

A node that is cut off goes on accepting a revoked token. The other way, refusing all tokens after some time without
news, would stop healthy partitions whenever the directory or gossip did. `revoke` names such nodes instead.

We took such a node to be harmless, as it could reach nobody. But it may keep its links and only fail to make new connections, or it may have
just started. A leader believes the rights that come with a call, so the token still had the whole cluster. Now the layout has the version of the
last revocation, and a gateway with an older one is granted no link. For the links that are open:

| way | |
|---|---|
| The leader looks up each call's token | Not built. A unary call has none by then, and it would cost every call something. |
| Close all links at each revocation, as at a recovery | Not built. A gateway that hears a moment after the leader would wait 50 ms to dial again. |
| **Close them only if a node has not confirmed** | All others have heard by then, so they are let in at once. |

With 12 writers on three nodes of one busy machine, the slowest write around a revocation took 8 to 16 ms if all nodes confirmed, and 7 to 21 ms
if a fourth did not. Without a revocation it took 4 to 11 ms. That is five tries of each.

## Where a batched call is judged

The gateway knows the token, but looks only at a call's slot. The leader decodes the call, but knows no token.

| way | cost for each call | |
|---|---|---|
| The gateway decodes too | about 0.8 µs and 8 allocations: what decoding costs the leader | Not built. |
| The gateway scans the bytes for the namespace and the kinds | not measured | Not built. It is a second parser that must agree with the first on a field that comes twice, two kinds in one effect, and merged messages. |
| The call takes the token's id along, and the leader looks it up | a lookup | Not built. The leader's layout may be older than the gateway's. |
| **The call takes the right and the namespace along** | **0.14 to 0.17 µs, one allocation and 16 bytes** between nodes | The leader judges the message that it will log. |

That is five alternating runs of `BenchmarkACallOnItsWayToTheLog`: 809 to 884 ns without a token, and 957 to 1,044 with one.
Without tokens it is a test for nil. Nothing goes into the log. A unary call pays 1.6 µs (`BenchmarkAGuardedRoute`), and a batched connection pays that once.

Rights are judged before a call is checked for mistakes. At first it was after, but then a test needs a valid example of
each effect, and a new kind would go untried. Now reflection makes an empty one of each.

## Rights are a ladder

Monitor, read, write, worker, admin: each includes the last. Separate rights would promise more than they keep. A failed
swap answers with the key's value, so a writer can read. A step can have any effect that a transaction can, so a worker can write.

## Sessions

A session's id is random and is shown to nobody: a run's incarnation and a job's lease are hashes of it. Its rows are under its namespace.
That left one who learns an id, and has another token of the same namespace.

- Making the token a part of the session's key would hide the replies. But a retry under a new token would then look new, and apply twice.
- Noting the owner in the session's row needs the token in the log, for every command.
- **So a session's id must begin with its token's**, which the greeting tells the client. The leader compares four bytes. A retry under
  another token is refused, never run again. 96 random bits are left.

The node's own driver, which serves all HTTP callers, has no token, so the unary API judges a transaction before it hands it over.

## A client whose token has ended

It finds its connection closed, and the next refused with 401. The driver used to dial for ever. Now it closes itself, and each request
ends as `unauthenticated`, with the outcome unknown if a copy had gone out. It first wants a second node's word, or to have tried them all, since one wrong
clock could call a good token expired. Closing for good also means that a worker cannot record "my token was revoked" as a step's failure.

## What reading for leaks found

Every row's key begins with its namespace and a zero byte, and no name can hold one, so the views had none. The leader's soft state did:

- **Turns** were ended by their number alone, which counts up. Any namespace could end another's, and bring back the conflicts on a busy key.
- **Parked polls** shared an estimate of the work there is, by a hash of what they want, within a topic that is a hash too. xxHash can be run backward:
  two seconds of Python found a queue's name that collides with another namespace's. Two pops parked on it kept that one's pop from its job. With one, the test passed before the fix.
- **The directory's namespace** could be used by a command without a route, sent to an ordinary slot. It could not reach the layout, and is now refused.
- A pop over many partitions only counts until a job is ready, so with too low a right it would have waited in silence. The driver now judges it by the greeting.
- The SDK's `Configure` would have said "not applied" of a refusal that followed an unanswered attempt.

Nine faults were then planted in the checks, one at a time, and the tests caught eight. The ninth hid the tokens from the node's own driver too. Its layout
stands in for that of a directory which has been restored, so they would all have been lost. That test now has a token.
