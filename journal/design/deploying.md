# Following our own instructions

The [operations page](../../docs/operations.md) had been run on one machine, without systemd, and nothing in `deploy/` had met the program that it is written for.
So somebody who had not read the code followed it on four virtual machines of 2 cores, with the commands cut from the page by a script.
Those machines do not boot systemd, so each booted it in a container, over a fresh overlay of its disk.

The first page worked without an error. What was wrong with it was around the edges:

| what we met | what changed |
|---|---|
| Each node's commands began with its own name, to be edited by hand. | A node that listens everywhere advertises the name in its certificate. All nodes now get the same commands. |
| The addresses had to be given twice, and leaving out `--nodes` meant [one replica](../bugs/bugs.md#three-addresses-founded-a-cluster-with-one-copy-of-everything). | `init` and `restore` take all of `--addr`. |
| The nightly backup was a line for cron that nobody ran until 3 a.m. Its output was lost, it used the operator's key from inside a checkout, and it would fill the disk. | A unit with a token of its own, which setting up runs once. It deletes old backups, but only after a new one. |
| There were no steps for a restore. Emptying the nodes one by one, as for a restart, makes each join the old cluster again. | A section that says so. |
| Compose's nodes did not start: it asked for 65,536 open files, which that host would not give. | No limit is named, there or in the unit. Go raises its own to what is allowed. |
| The image needed Alpine only for a health check with curl, on which nothing depended. | It holds one file, and has 41 MB. `keelson cluster wait` says more than that check did. |

Then the new page was followed from clean containers, twice, with 200 of Tidewell's bookings a second while each node was restarted and a backup taken.

| | first | second |
|---|---|---|
| the audit of 10,104 bookings | passed | passed |
| the longest gap, ms | 68 | 31 |
| alerts that fired with all nodes stopped | `KeelsonClusterDown` after 100 s | that and `KeelsonNodeDown` after 160 s |

Those are the times at which we looked. After the restore, a key from before the backup was there and one from after it was not, and the tokens of the application, of Prometheus
and of the nightly job all worked. The three containers were then killed and booted, and the cluster had caught up without help when we asked, 6 s later.

**Left as it is:** after a rolling restart of the first page's cluster, one node led all five groups until the balancer began to part them. And a node that
waits to be founded logs warnings, since it cannot tell that from a wrong `--join`.
