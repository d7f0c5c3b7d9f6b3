package replica

import "sync/atomic"

// maxFetchShares keeps a share large enough for a chunk before its sender would be asked again.
const maxFetchShares = 32

// FetchBudget is shared by a node's replicas, so that an emptied node fetches all of its snapshots at the pace of one.
// They share its disk and its link, and the cores of the nodes that send them.
type FetchBudget struct {
	// Short tells whether the node has no cores or reads to spare. It may be nil, and must not block.
	Short func() bool

	fetching atomic.Int64
}

func (b *FetchBudget) sharePerTick() int64 {
	return fetchBytesPerTick / min(max(b.fetching.Load(), 1), maxFetchShares)
}

func (b *FetchBudget) isShort() bool { return b.Short != nil && b.Short() }

// setFetching gives the replica a share of the budget, or takes it back.
func (r *Replica) setFetching(now bool) {
	switch {
	case now && !r.fetching:
		r.cfg.Fetches.fetching.Add(1)
	case !now && r.fetching:
		r.cfg.Fetches.fetching.Add(-1)
	}
	r.fetching = now
}
