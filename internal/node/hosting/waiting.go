package hosting

import "sync/atomic"

// These bound what all of a node's partitions hold together. Requests come through other nodes' gateways too,
// so this node's budget for its own clients does not cover them.
const (
	// nodeWaitingBytes is for the reads and polls that are parked.
	nodeWaitingBytes = 256 << 20
	// nodeQueuedBytes is for the commands that wait for an entry.
	nodeQueuedBytes = 256 << 20
)

// WaitingBudget counts them. The zero value is ready.
type WaitingBudget struct{ parked, queued atomic.Int64 }

// holdings are what one replica has of a WaitingBudget.
type holdings struct{ parked, queued int }

// limitHoldings comes before a turn's work. A replica may queue as much as all of them have left. So
// a few busy ones have what they would have alone, and many get equal shares.
func (l *loop) limitHoldings() {
	b := l.cfg.Waiting
	l.partition.LimitWaiting(nodeWaitingBytes - int(b.parked.Load()) + l.holdings.parked)
	l.partition.LimitQueue(nodeQueuedBytes - int(b.queued.Load()))
}

// countHoldings tells the budget what this replica now has of it.
func (l *loop) countHoldings(now holdings) {
	count := func(all *atomic.Int64, change int) {
		if change != 0 {
			all.Add(int64(change))
		}
	}
	count(&l.cfg.Waiting.parked, now.parked-l.holdings.parked)
	count(&l.cfg.Waiting.queued, now.queued-l.holdings.queued)
	l.holdings = now
}
