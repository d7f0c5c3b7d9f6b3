# A bound of 0 removed a limit, and setting one bound dropped the others

Found by trying the defaults. `limits.set` with `concurrency: 0`, meant to halt a queue, let all of it go. `limit set --rate` dropped the concurrency, and `stream retain --max-bytes` the age.

**Cause.** The effects replace all bounds, and cannot tell a 0 from a field that is left out.

| option | verdict |
|---|---|
| Clients read, merge and write | Two operators who set different bounds would still drop one. |
| From format 6 on, a 0 in the effect keeps the bound | An older client's `--max-age 0 --max-bytes N` would go on deleting by age. |
| The effect says which bounds stay | Chosen. Older SDKs keep their meaning. HTTP and gRPC get requests whose fields have presence, with the same names and numbers. |

A limit of 0 is refused, and does not halt the queue, since Go's `Limit{Rate: 5}` has a concurrency of 0 too. For the same reason Go's `Limit{}` can no longer remove a limit.
TypeScript and HTTP can tell the two apart, so a request with no bound still does.

A stream's first retention of its own does not take over the cluster's default age. That would delete records which a program that followed the manual meant to keep.

Until a cluster is raised to format 6, a change still replaces all bounds.
