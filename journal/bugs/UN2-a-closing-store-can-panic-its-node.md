# UN2: a store that closes before a rewrite panics its node

An independent record under load met it on a full disk, and its check shows it with a SIGTERM on a nearly full one. Nothing is lost. It is open, and `make open-checks` shows it. It came with [the rewrites that give room back](../design/giving-room-back.md).

**How it shows.** The whole node ends with `pebble: closed`, and so its other partitions fail over.

**Cause, from reading.** A rewrite of blob files waits for its turn. `blobRewriter.admit` then calls `blobFiles`, which opens an iterator after the store's `Close` has begun.

**What would mend it.** A flag for closing, under a lock that `blobFiles` holds. It was found after the last time for changes to storage, so that was not tried.
