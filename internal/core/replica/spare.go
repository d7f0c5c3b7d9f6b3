package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A follower that took entries to its disk's last byte would stop, and so never see the deletions that follow. So the group spares one
// whose disk is full, for as long as it commits without it. That follower keeps running and voting, and comes back by the log once
// it has room, or by a snapshot that gives it room (fetch_room.go). journal/design/room-for-snapshots.md has the reasons.

// FullDisk is the Shortage from which a follower is spared.
const FullDisk Shortage = 3

// TooFull begins what a replica waits for, if that is room on its disk.
const TooFull = "the disk is too full"

// isFarFuller leaves a gap, so that no lead goes back and forth between disks that fill together.
func isFarFuller(a, b Shortage) bool { return a >= b+2 }

// reviewOptional finds the voters without which the others are a majority that can commit.
func (r *Replica) reviewOptional(all []progress) {
	helps := func(id uint64) bool {
		i := slices.IndexFunc(all, func(p progress) bool { return p.id == id })
		if i < 0 {
			return id == r.home.member
		}
		p := all[i]
		return p.shortage < FullDisk && !p.emptied && r.ticks-p.heardAt < electionTicks && p.match+1 >= r.firstIndex() && !r.areFarApart(p.match, r.commit)
	}
	table := confState(r.members)
	for _, p := range all {
		suffice := func(voters []uint64) bool {
			helpers := 0
			for _, id := range voters {
				if id != p.id && helps(id) {
					helpers++
				}
			}
			return len(voters) == 0 || helpers > len(voters)/2
		}
		// A full leader's disk is no better, and leads only because no other can.
		p.optional = !p.learner && r.disk.Shortage < FullDisk && suffice(table.Voters) && suffice(table.VotersOutgoing)
	}
}

// isSpared is true of a peer that gets snapshots in place of entries.
func (p *peer) isSpared() bool { return p.emptied || p.optional && p.shortage >= FullDisk }

// lacksRoomFor is asked of entries that the group commits without this follower. They take several times their size by the time
// that they are flushed, and a backlog comes faster than the disk is measured. So near the end it takes a few, and flushes them first.
func (r *Replica) lacksRoomFor(entries []*replicapb.Entry) bool {
	if r.disk.Shortage != FullDisk-1 {
		return r.disk.Shortage >= FullDisk
	}
	waits := r.writer.unstagedBytes > r.disk.ReserveRate/2 || r.commit > r.flusher.flushed && r.log.BytesAfter(r.flusher.flushed) > r.disk.ReserveRate/2
	if waits {
		r.flusher.dueTick = min(r.flusher.dueTick, r.ticks)
	}
	for _, e := range entries {
		r.writer.unstagedBytes += int64(len(e.Data))
	}
	return waits
}

// lacksRoomToFlush keeps a spared follower from stopping at each opening, before it can have made way for a snapshot.
func (r *Replica) lacksRoomToFlush() bool {
	return r.disk.Shortage >= FullDisk && r.soft.RaftState == raft.StateFollower && r.ticks < r.optionalAt+second && 2*int64(r.store.Dirty()) > r.disk.Snapshot
}

// yieldIfFull hands the lead to a follower with far more room, since a leader cannot be spared.
func (r *Replica) yieldIfFull() {
	if r.disk.Shortage != 0 && r.leader.leading && r.raft.BasicStatus().LeadTransferee == raft.None && r.ticks >= r.leader.yieldAt &&
		r.handOverAmong(func(p *peer) bool {
			return isFarFuller(r.disk.Shortage, p.shortage) && slices.Contains(r.leader.level, p.id)
		}) {
		r.leader.yieldAt = r.ticks + silenceTicks // An attempt holds up writes.
	}
}
