package hosting

import "sync/atomic"

// nodeWaitingBytes bounds the reads and polls that are parked in all of a node's partitions. They come through
// other nodes' gateways too, so this node's budget for its own clients does not cover them.
const nodeWaitingBytes = 256 << 20

// WaitingBudget counts them. The zero value is ready.
type WaitingBudget struct{ used atomic.Int64 }

func (b *WaitingBudget) left() int { return nodeWaitingBytes - int(b.used.Load()) }

// countWaiting tells the budget what this replica now has of it.
func (l *loop) countWaiting(bytes int) {
	if bytes != l.waitingBytes {
		l.cfg.Waiting.used.Add(int64(bytes - l.waitingBytes))
		l.waitingBytes = bytes
	}
}
