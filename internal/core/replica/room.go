package replica

import "math"

// Shortage says how full a disk is: 0 if it has room, and otherwise the higher the fuller.
type Shortage uint8

// DiskLimits lower those of the Config, for a replica that shares a disk with others.
type DiskLimits struct {
	// KeepLog and ExtraLog bound what the Config's fields of those names ask for.
	KeepLog, ExtraLog int64
	// Snapshot bounds what is fetched of one.
	Snapshot int64
	// Shortage is above 0 once the disk should take no more of clients' data.
	Shortage Shortage
	// ReserveRate is how many bytes the replica may add in a second, in a shortage.
	ReserveRate int64
	// DeleteRate is what deletes may add even in the worst shortage, since no room comes back without them.
	DeleteRate int64
	// KeepFree is the room on the disk that work which can wait must leave.
	KeepFree int64
}

var noDiskLimits = DiskLimits{KeepLog: math.MaxInt64, ExtraLog: math.MaxInt64, Snapshot: math.MaxInt64}

// LimitDisk holds at once, and returns the size of the log.
func (r *Replica) LimitDisk(limits DiskLimits) (logBytes int64) {
	if r.disk = limits; r.raft == nil || r.err != nil {
		return 0
	}
	r.store.KeepFree(limits.KeepFree)
	r.store.SetCramped(limits.Shortage != 0)
	r.log.FitInto(limits.KeepLog)
	if r.log.BytesAfter(r.flusher.flushed)-r.log.BytesAfter(r.applied.index) > max(limits.KeepLog, smallReplayBytes) {
		r.flusher.dueTick = min(r.flusher.dueTick, r.ticks)
	}
	// Otherwise only a flush truncates, and an idle replica makes none.
	if (limits.KeepLog < r.cfg.KeepLogBytes || len(r.unshipped) > 0) && r.log.BytesAfter(0) > limits.KeepLog+limits.KeepLog/4 && !r.standsAside() {
		r.truncate()
	}
	return r.log.BytesAfter(0)
}

// Shortage is the worst that a leader has no majority without, and the node of a voter that has it.
// So the group keeps a majority that can open, change its members and delete, and one full disk of three stops nothing.
func (r *Replica) Shortage() (worst Shortage, node NodeID) {
	for worse := r.worseThan(0); worse != 0; worse = r.worseThan(worst) {
		worst, node = worst+1, worse
	}
	return worst, node
}

// worseThan names a voter's node whose shortage is worse, if the leader has no majority without such. Otherwise it is 0.
func (r *Replica) worseThan(shortage Shortage) (short NodeID) {
	lead := 1
	if r.disk.Shortage > shortage {
		lead, short = -1, r.cfg.Node
	}
	for _, p := range r.peers {
		switch {
		case p.learner:
		case r.silent(p):
			lead--
		case p.shortage > shortage:
			lead, short = lead-1, nodeOf(p.id)
		default:
			lead++
		}
	}
	if lead > 0 {
		return 0
	}
	return short
}

// Fetches tells whether a snapshot is on its way here.
func (r *Replica) Fetches() bool { return r.incoming != nil }

// ReserveRate is that of the last DiskLimits.
func (r *Replica) ReserveRate() int64 { return r.disk.ReserveRate }

// DeleteRate is that of the last DiskLimits.
func (r *Replica) DeleteRate() int64 { return r.disk.DeleteRate }
