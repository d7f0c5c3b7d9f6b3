package replica

import "keelson.dev/keelson/internal/core/replica/replicapb"

const MaxUnsyncedBytes = maxUnsyncedBytes

func (r *Replica) IncarnationOf(member uint64) uint64 { return r.incarnationOf(member) }

func (r *Replica) NewestTable() *replicapb.Members { return r.newestTable }

func (r *Replica) Life() uint64 { return r.life }
