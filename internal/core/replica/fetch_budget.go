package replica

// maxFetchShares keeps a share large enough for a chunk before its sender would be asked again.
const maxFetchShares = 32

// FetchBudget is shared by a node's replicas, so that an emptied node fetches all of its snapshots at the pace of one.
// They share its disk and its link, and the cores of the nodes that send them. No method may block.
type FetchBudget interface {
	// AddFetches changes the count of the snapshots that are being fetched, and gives it.
	AddFetches(n int64) int64
	// Short tells whether the node has no cores or reads to spare.
	Short() bool
}

// wholeBudget is that of a replica which has its node to itself.
type wholeBudget struct{}

func (wholeBudget) AddFetches(int64) int64 { return 1 }
func (wholeBudget) Short() bool            { return false }

func (r *Replica) fetchSharePerTick() int64 {
	return fetchBytesPerTick / min(max(r.cfg.Fetches.AddFetches(0), 1), maxFetchShares)
}

// setFetching gives the replica a share of the budget, or takes it back.
func (r *Replica) setFetching(now bool) {
	switch {
	case now && !r.fetching:
		r.cfg.Fetches.AddFetches(1)
	case !now && r.fetching:
		r.cfg.Fetches.AddFetches(-1)
	}
	r.fetching = now
}
