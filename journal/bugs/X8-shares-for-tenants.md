# X8, continued: one token or namespace kept large values from all others

Found by the review of the whole system at `83aab9c`.

## How it showed

A token that replaced 160 stalled requests every second kept another's put of 512 KiB out for as long as it went on.

Then every kind of `flood` was run beside `flood -bystander`, a client in another namespace. Its puts and gets of 1 MiB got no answer in 10 s under `trickle`, `deaf-http`, `reads-http`, `watches`, `puts`,
`records` and `prefixes-http`. Under `idle`, `headers-http` and `trickle-grpc`, its connections were closed amid requests. Under `trickle-grpc` the node's heap grew for as long as the flood lasted.

## Cause

- Every rule compared connections, or sessions. A crowd of light ones filled the lobby's pool, a leader's queue or a round of reads, and a heavier request of anybody else came last.
- When an HTTP/2 connection closes amid a request, net/http starts its timer for idleness again. That kept the connection's buffers for two minutes, after the lobby had stopped counting them. Anybody who reached the port could cause it.

## Fix

- **The lobby knows tenants.** A tenant is a token, or without one a namespace. The pool has a reserve of 64 MiB on top, and a tenant must leave as much of the whole free as it would then have.
  Each tenant has its own line of waiters. One with less than an equal share loses nothing to another's wait, and is closed last when the budget is passed.
- **A leader makes room for a namespace that has little.** Its large command is queued even if that is more than a client's share, and it gets a large answer in a round of reads that others have used up.
- **HTTP/2 has no time-out for idleness.** The lobby closes such connections when it needs their room. It also counts a whole window for a connection whose request waits to read its body.
- The calls of the batched protocol wait for their memory for at most 30 s, as their frames did already.

## Test

`TestATokenThatRenewsItsStalledRequestsCannotKeepLargeValuesFromOthers`, the tests in `lobby/tenant_test.go`, `TestACrowdOfOneNamespaceLeavesRoomForAnothersLargeCommand`,
`TestOneNamespacesLargeReadsDoNotKeepOutAnothers` and `TestAConnectionThatClosesAmidARequestLeavesNoMemoryBehind`.

## Cost

The pool can reach 192 MiB, within the same budget of 384 MiB. A tenant that is alone has what it had. An idle HTTP/2 connection stays open. Speed was not measured.

## Relatives

- The batched protocol still keeps progress for each connection. `TestATenantThatKeepsThePoolFullKeepsNoOtherOut` has such connections keep the pool, which now costs only their own tenant.
- Clients that share a token share its part. Whoever has a dozen tokens or more, or reaches a node that asks for none, can be many tenants, and shrink the reserve.
