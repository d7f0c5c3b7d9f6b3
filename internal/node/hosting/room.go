package hosting

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/folder"
)

// limitDiskEvery spaces the counts of a log's size.
const limitDiskEvery = 100 * time.Millisecond

// diskShare is what one replica has of its node's disk.
type diskShare struct {
	log      int64
	shortage api.Shortage
	dueAt    time.Duration
}

// DiskLoad is for folder.NewRoom.
func (b *WaitingBudget) DiskLoad() (replicas, unflushed int64) {
	return b.replicas.Load(), b.changed.Load() + b.flushing.Load()
}

// limitDisk tells the replica how much room it has.
func (l *loop) limitDisk(now time.Duration) {
	if l.cfg.Room == nil {
		return
	}
	b, space := l.cfg.Waiting, l.cfg.Room.Space()
	if space.Total == 0 || now < l.disk.dueAt && space.Shortage() == l.disk.shortage {
		return
	}
	if space.IsShort() && l.partition.Fetches() {
		l.cfg.Room.DropBallast()
	}
	log := l.partition.LimitDisk(diskLimits(space, b.replicas.Load(), b.logsOnDisk.Load(), l.disk.log))
	b.logsOnDisk.Add(log - l.disk.log)
	l.disk = diskShare{log, space.Shortage(), now + limitDiskEvery}
}

// diskLimits is for one of so many replicas, given the size of all their logs and of its own. The logs share a quarter of the disk,
// or half of what other files leave. Each may have an equal share, or as much as all have left. A part of the headroom is always
// theirs, since a follower that falls off its leader's log needs a snapshot, which takes far more room.
func diskLimits(space folder.Space, replicas, all, own int64) replica.DiskLimits {
	headroom := space.Headroom()
	spare := space.Spare()
	budget := max(min(space.Total/4, (spare+all)/2), headroom/8)
	return replica.DiskLimits{
		KeepLog:  max(budget/replicas, (budget-all+own)/2),
		ExtraLog: max((spare+own)/2, headroom/2/replicas),
		Snapshot: space.Free + headroom/2, // The ballast makes way for it.
		Shortage: replica.Shortage(space.Shortage()),
		// All replicas together then take six seconds to use up all but a quarter of the headroom. Below that, the pace falls with the room.
		ReserveRate: min(max(space.Free, headroom/32), headroom/4) / 2 / replicas,
		DeleteRate:  (min(space.Free, headroom/4) - headroom/32) / 4 / replicas,
		KeepFree:    space.Reserve(),
	}
}
