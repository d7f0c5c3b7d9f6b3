# T8: a snapshot flooded a slow link, and never arrived

Found by the review of the whole system at `83aab9c`.

## How it showed

Behind a link of 2 MiB/s, 479 MiB crossed for a snapshot of 80 MiB, which was given up 28 times and was still not whole.

## Cause

Each chunk was asked for again every half second, though the first copy was only waiting in line. Once the copies filled four seconds of the link, the transfer was given up, and the next began behind the same queue.

## Fix

Chunks are asked for again only when none at all has come for a while, and that time doubles. Any chunk is a sign of life, even a copy. Both that wait and the one before giving up stretch with
the gaps between chunks, up to 30 s for each, and that measure outlasts a transfer that was given up. A receiver that waits keeps the offer open.

## Test

`TestASlowLinkIsNotFloodedWithCopiesOfChunks`, in virtual time, with links that take from 250 ms to 6 s for a chunk.

## Cost

A chunk that really is lost is asked for again only once the other files have fallen quiet. Not measured.

## Relatives

- Catching up from the log does not send again by the clock. Raft's window bounds what is in flight, and it repeats only when the follower answers.
- The relay does send a channel's queue again after 3 s without an arrival. An answer to any earlier copy counts, so it does not lose its progress as the snapshot did. It can still waste a link
  on which one batch takes that long. That was read and not run, and is not changed.
- A file that was partly fetched is still begun again after a transfer is given up.

## Review

A second reader read the change and ran its test, and tried nothing else against it.
