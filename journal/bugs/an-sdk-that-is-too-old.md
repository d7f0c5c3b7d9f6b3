# An SDK that is too old, or too new, spoils runs

A worker from before the first release failed a run for good on nodes of format 5. Any final refusal of a step is recorded as its outcome, and that included the refusal of a field.
The same would have happened to a new SDK's fields on a cluster that is not raised yet.

We expected the SDK of format 1 to fail in that way too, but its stories pass on nodes of format 5. It misreads instead. With 14 parallel calls of 900 kB each, it took a result that is kept apart from the history for none, and blocked its run at every replay.

## Too new

Such a refusal now blocks the run. A node marks it with `needs_format`. Nodes of format 5 cannot, so SDKs also go by the words with which every build refuses an unknown field.
The other way was a table of fields and formats in each SDK, which would have to be kept equal in every language.

A client may hear of a raise before the leader does. So the driver sends a command again if its own layout has the format that the refusal asks for.

## Too old

SDKs now state a revision of the protocol in a header, which nodes of format 5 ignore. But the SDKs of formats 1 and 5 state none, and their handshakes are the same, so nothing can refuse one of them there.

| what tells them apart | verdict |
|---|---|
| A malformed greeting that their decoders read differently. | It would break other SDKs that follow the protocol. |
| Format 5 waits longer in the middle of a message. | It costs most of a second for each connection. |
| Format 5 does not follow a `TOO_OLD` back by less than an hour. | It does if its own clock is slow, and the refusal would fail a command that is in doubt. |
| Format 5 answers a wrong time in its first greeting with a command sent at time 1. | Chosen. It is the documented behaviour, and costs one round trip. |

Only the last was built. A client takes the time only from its first greeting, so the gateway must know whether it gave that one. It adds four random bytes to the prefix of sessions, which the client also takes only once.
At first it also named no leaders until the first command, or the client could learn the time through a direct link, and then look old.

So an old SDK is refused at its first command, which for a worker is before any run. One that connected first to a node of format 5 is not found, nor is one that goes on after the refusal until its connection breaks.
The next release serves only SDKs that state their revision, and can delete the probe.

We also ran the whole conformance suite of format 5, with its SDKs, against the new nodes. Of its 70 tests, 66 passed, and so did 31 of the 32 files of TypeScript's own. Two tests and that file hold up or lose the answer to a
client's first command, which they take for the real one, and which now only asks for the time. The other expects an older rule for readers after a recovery.

## A sound SDK could be refused

A second reading found one more way for a client to learn the time elsewhere. A renewal opens the lease link even if it is never written to the first connection, as when it is aborted or stuck behind reads.
The next renewal asks for the time there, and the first connection's first command then has a right time, and was refused for good. The question now counts for both connections.
We showed this at the gateway, and not with a real SDK. It is still possible where a load balancer gives the lease link to another node.

A command that asks for the time never applies, so the probe cannot make one apply twice. An SDK of format 5 that only reads is never judged, so it gets no direct links, and does not move to its zone.

## A refusal needs proof

A right time in the first command proves an old SDK only if the client cannot have learned it elsewhere.

| option | verdict |
|---|---|
| Ask the other nodes whether they told it the time. | Nodes of format 5 cannot say. |
| Ask again, with a `TOO_OLD` that only format 1 follows. | Format 5 follows it too if its clock is far off. |
| Drop the probe. | Sound, but no old worker is refused. |
| Judge only a command that comes within 200 ms of the greeting. | Chosen. Both SDKs of format 5 open a second link only at a sweep, and the first comes 250 ms after the greeting. |

That closes both leftovers: leaders are named from the start, and connections share nothing. A delay can only let a client in.
The cost is that an SDK of format 1 whose first write comes later is not refused. "a client is refused only if it cannot have learned the time elsewhere" (a test until format 13) has the rule.
