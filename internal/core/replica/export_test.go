package replica

const MaxUnsyncedBytes = maxUnsyncedBytes

func (r *Replica) IncarnationOf(member uint64) uint64 { return r.incarnationOf(member) }

// AddFetches stands for other replicas of the node, and gives how many fetch.
func (b *FetchBudget) AddFetches(n int64) int64 { return b.fetching.Add(n) }
