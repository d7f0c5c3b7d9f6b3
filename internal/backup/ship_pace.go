package backup

import (
	"sync"
	"time"

	"keelson.dev/keelson/internal/backup/marks"
)

// gentleBytesPerS is a rate that no cluster notices, so nothing is gained by reading more slowly.
const gentleBytesPerS = 16 << 20

// pace spreads the reading of the entries between two marks over most of the time until the next.
// Read at once, they would be a burst on all nodes together. See journal/design/archive.md.
type pace struct {
	perEntry time.Duration
	end      time.Time

	mu  sync.Mutex
	due time.Time
}

func newPace(from, to *marks.Mark, markEvery time.Duration, now time.Time) *pace {
	began := map[uint32]uint64{}
	for _, e := range from.Entries {
		began[e.Partition] = e.Index
	}
	var entries uint64
	for _, e := range to.Entries {
		if index, ok := began[e.Partition]; ok { // Where a split's child begins is not known yet.
			entries += e.Index - index
		}
	}
	spread := markEvery * 2 / 3
	return &pace{perEntry: spread / time.Duration(max(entries, 1)), end: now.Add(spread), due: now}
}

// after notes a read, and tells when its reader may go on. A shipment that is late for other reasons never waits.
func (p *pace) after(entries, bytes int) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	share := min(p.perEntry*time.Duration(entries), time.Second*time.Duration(bytes)/gentleBytesPerS)
	p.due = p.due.Add(min(share, p.end.Sub(p.due)))
	return p.due
}
