# Lead 25: a flood that was spread over many partitions had no bound for the node

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

One node with 128 partitions grew by 4.0 GiB in 12 s under `flood -kind spread-records`, and passed 5,000 MiB under `spread-puts`.

## Cause

- Each leader could queue 64 MiB, however many the node had.
- The batched protocol charged a client for a command's size on the wire. Decoded, a command of many fields takes up to sixteen times that.
- Each replica keeps up to 64 MiB of changes, as much again while it flushes, and 8 MiB of its log. That is most of the growth, and was [fixed later](L25-write-buffers-of-many-partitions.md).

## Fix

- A client is charged 32 bytes for each field of a command of over 512 bytes, if that is more than its size.
- All of a node's queues share 256 MiB. One may hold as much as is left of that. Beyond it, a queue takes about 2 MiB from each namespace, and renewals and other partitions' messages as before.

## Test

`TestAClientIsChargedForWhatItsCommandsTakeOnceDecodedAndNamesItsNamespace` and `TestAQueueKeepsToWhatItsNodeHasLeft`.

## Cost

The gateway walks the fields of a command of over 512 bytes twice, where it walked those of over 4 KiB once. That was not timed.

## Relatives

The replicas' buffers were left as L25. With the first fix alone, `spread-puts` still passed 5,000 MiB, and `spread-records` took 2.6 GiB.
A budget of 384 MiB for all replicas was tried: each flushed once its changes came to what was left of that, but at least 1 MiB, and cached a quarter as much of its log.
The node still grew by 2.8 GiB under `spread-puts` and 2.6 GiB under `spread-records`. A heap profile showed why: each replica holds whole entries several times over, in the log, the store and
the batch of its flush, and 128 flushes run at once. It would also have made every node with many busy partitions flush more often, so it was taken out.
A fix must bound how many replicas apply and flush at one time.
