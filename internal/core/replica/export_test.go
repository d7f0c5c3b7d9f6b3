package replica

const MaxUnsyncedBytes = maxUnsyncedBytes

func (r *Replica) IncarnationOf(member uint64) uint64 { return r.incarnationOf(member) }
