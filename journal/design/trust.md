# TLS and trust

A node has one port, for clients and peers alike. It must tell them apart, take new certificates without a restart, and keep the batched
connection's few system calls. The first half of this entry was written afterwards, from the code: no other design was built or measured.
[docs/security.md](../../docs/security.md) says what users see, and [tokens.md](tokens.md) is about clients' rights.

## The design

**A role is in the certificate's subject.** Anybody may connect, and a certificate that is shown must be good. `OU=keelson-node` makes a peer, and
`OU=keelson-operator` an admin who needs no token, since somebody has to found the cluster and make the first. Any issuer can write that. The price is that a
certificate is tied to no node id, and cannot be revoked.

**The files are read for each handshake.** So there is no timer and no watch, and it does not matter how they are replaced. On one core of the busy 32-core
machine, reading and comparing the three files took 15 to 16 µs, and both ends of a mutual handshake together 1.3 to 1.5 ms, in three runs.
Sessions are never resumed, so each connection is judged by the files as they are.

**TLS does not write to the socket.** By itself it makes a system call for each 16 KiB, and cannot write without the risk of waiting. So `transport`
keeps the records that it makes, and sends up to 128 KiB of them at once, as it would plain bytes.

**Nothing can be mounted without saying what it needs.** A route is judged before its body is read, and a method that is not listed is for nobody.

## What attacking it found

Somebody who had written none of it read it all, and tried it against real processes. Nobody got in without credentials, no right allowed more
than its table says, and no namespace saw another. These did give way:

| attack | before | now |
|---|---|---|
| A revoked admin's token, at a node that had not heard and still had its links | It made a new admin's token. | That node [loses its links](tokens.md#where-they-are-kept). |
| 200 requests of 8 KB in gzip, with a reader's token | The node grew from 40 to 2,344 MiB, since its budget counts bytes on the wire. | 44 MiB: nothing is unpacked. |
| One health check of 2 MB in gzip, with no token | 0.7 s of CPU | 0.01 s |
| 12 transactions of 4 million empty effects | 3,436 MiB and 13 s of CPU | 236 MiB and 0.8 s: fields are counted first. |
| A page in Chromium fetches `/debug/pprof/profile` of `keelson dev`, as `0.0.0.0` or `[::ffff:127.0.0.1]` | The profile ran. To such an address a browser sends no `Sec-Fetch-Site`. | A browser must say where it comes from to get one. |
| Any other certificate of the same CA, for a node's host | A node that dialed it believed its answers, and those can be layouts with tokens. | It must be a node's. |
| An operator keeps a connection open | It outlived the certificate, whose age is all that bounds it. | It ends then. |
| Another user of the machine | Could read all data if the folder had been made beforehand with the usual mode, and could own the witness. | Neither. |

Then 96 admins of other namespaces, some with names next to a victim's, sent 2.9 million random commands, steps and queries to a secured node with three
partitions. They were made by reflection, with extreme numbers, odd names and request numbers used twice, and 1.1 million succeeded. None saw or changed the victim's
data. The first run met one panic: a claim under the number of an earlier put.

## What it costs

At 80,000 steps a second, TLS and tokens add 3 to 8% to the nodes' CPU, and nothing that shows to the p99 ([the runs](../runs/benchmarks-to-format-5.md#what-security-limits-and-monitoring-cost)).

## What is left

- **A writer could use up a node's memory.** 800 transactions at once, each of 65,000 empty effects, took it to 1,055 MiB before they were refused. 800 valid ones,
  each with 61,440 empty records, took it to 3,692 MiB, and all were applied. We thought that only a quota for each namespace would stop that, but
  [counting fields](../bugs/bugs.md#budgets-counted-bytes-on-the-wire-and-not-what-they-decode-to) did.
- `govulncheck` builds, but its database could not be reached.
