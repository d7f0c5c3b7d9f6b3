# TC3 to TC6: four open bugs of the clients

Found by an independent test of the clients and connectors. Each has a check under `make open-checks`. No fix has been tried.

| id | what a user sees | cause, by reading |
|---|---|---|
| TC3 | From Python 3.12 on, a second client's consumer loses all of its leases while a worker's calls compute. | The brake's hook reaches all threads, and spares only the lease thread of the worker's own client. `Services._begin` should spare its own. |
| TC4 | 50 gRPC puts of 1 MiB on one channel all fail on an idle node of 4 GiB, and five do at 512 MiB. | `countedBody.reserve` waits for memory without reading. The unread bodies fill the connection's window, so the calls that have memory get no bytes. |
| TC5 | On an idle node of 512 MiB, a scan of 1 MB values in eight partitions gets no page from Python or over HTTP. | `lister.round` keeps the replies of all partitions, and waits for memory that only it could free. All lists share that. |
| TC6 | A Python run is blocked by an exception that its context manager catches through `yield from`. | `_lets_pass` does not follow `gi_yieldfrom`. |
