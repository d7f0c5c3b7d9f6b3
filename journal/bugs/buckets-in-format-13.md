# Backups in a bucket: what an independent test found

An independent test of backups followed the manual on real processes, with SeaweedFS 4.18 behind a proxy that made faults. One client wrote a
chain of keys and records over all partitions. Each restore had to be a prefix of that chain, with all that was acknowledged before its backup began.

| find | cause | mend |
|---|---|---|
| **Four rotten bytes spoiled every backup.** They were changed in the server's volume after backup 1. Backups 2 and 3 succeeded, and none of the three verified. | The server copied the rotten object to the second side, with the old ETag. So comparing ETags would not have helped. | A copy is read back once. If its sum is wrong, the file comes from the node, and later backups build on none before this one. |
| **A restore took the older of two backups for the newest**, and lacked a write that the other had. Six backups at once showed it without any fault. | A backup claimed whichever number was free after its cut. | It picks the number before the cut. If another takes that, it cuts again. |
| A store that gave back wrong bytes was blamed on the node, with the advice to empty its folder, even if it was the only one. | The check of the index reads from the store, without sums. | If that check fails, the files' sums are checked first. |
| A backup failed at a store that took 600 KB/s. | Megabytes waited in each socket, and their draining counted as silence. | `TCP_NOTSENT_LOWAT`. A proxy that buffers whole requests would still look silent. |
| `s3:bucket/x`, and an address that had kept its quotes or a byte order mark, succeeded into a local folder. | The pattern for a scheme was too narrow. | They are refused. |
| A prefix that ended in a carriage return was another store. One with a backslash gave false errors. | The server turns a backslash into a slash. | They are refused. |
| A 503 to the first request failed the command after 2 s. | Only a success counted as an answer. | Any answer does. |
| A malformed line of the credentials was printed, with its secret. A secret was cut at `#`. Another service's `endpoint_url` replaced the profile's, and one for S3 under `services` was ignored. Names in capitals were not found. | The defaults of the INI library. | One reader for both files, with other options. |

## What held

Backups, prunes, verifies and restores ran side by side for seven minutes, to a bucket and to a folder as a store, and were killed, ended and
frozen at random. In the bucket's rounds partitions also split and moved, and nodes were killed and frozen. No listed backup failed to verify, and
the twelve restores that were checked there were right. So were those of clusters of formats 5, 9 and 12, during a rolling upgrade, across the raise, after a recovery,
and through a proxy that failed a quarter of the requests. A secured cluster, TLS to the store, a damaged follower, a full, frozen or dead store,
lost records and wrong credentials did what the manual says.

After the mends each find's script gave the right result. In a further round of 75 s, 41 backups ended in the order of their instants,
and four restores were checked and right.

## Leads that are left

- The record of an abandoned backup is never deleted, and most commands read them all. A job that fails every minute would slow them.
- `backup ls` and `prune` succeed, with nothing, for a mistyped prefix. `ls` does so too for an endpoint that answers every request with a web page.
- Backups that overlap take the same side, so a prune then keeps more than was asked.
- In a store that was copied as a whole, no old backup counts for a prune, and the warning calls them damaged.
- `endpoint_url` is not read from the credentials file, `role_arn` is not followed, and `~` in `ca_bundle` is not expanded. Each is refused.
- No other server was tried, and no runs were under way in the clusters that were restored.
