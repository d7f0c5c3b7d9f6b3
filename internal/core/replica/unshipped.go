package replica

import (
	"maps"
	"time"
)

const (
	// UnshippedLife is for how long log is kept for an archive whose shipper is not heard of.
	UnshippedLife = 24 * time.Hour
	// MaxArchives bounds those for which it is kept.
	MaxArchives = 16
)

// unshipped has how far each archive has come. A shipper says so again every few seconds.
// Until it first has, all the log that is there is kept for Config.Archives.
type unshipped map[uint64]shipped

type shipped struct {
	index uint64
	until time.Duration // monotonic
}

// KeepUnshipped keeps the entries from an index on, as far as the log's share of the disk allows.
func (r *Replica) KeepUnshipped(archive, index uint64) {
	r.keepUnshipped(archive, index, UnshippedLife)
}

func (r *Replica) keepUnshipped(archive, index uint64, life time.Duration) {
	if r.unshipped == nil {
		r.unshipped = unshipped{}
	}
	if _, known := r.unshipped[archive]; known || len(r.unshipped) < MaxArchives {
		r.unshipped[archive] = shipped{index, r.host.Mono() + life}
	}
}

// leavingUnshipped lowers an index up to which the log is to be dropped.
func (r *Replica) leavingUnshipped(upTo uint64) uint64 {
	maps.DeleteFunc(r.unshipped, func(_ uint64, s shipped) bool { return r.host.Mono() >= s.until })
	share := r.disk.KeepLog
	if share == noDiskLimits.KeepLog {
		share = r.cfg.KeepLogBytes + r.cfg.ExtraLogBytes
	}
	for _, s := range r.unshipped {
		upTo = min(upTo, max(max(s.index, 1)-1, r.indexLeaving(share)))
	}
	return upTo
}
