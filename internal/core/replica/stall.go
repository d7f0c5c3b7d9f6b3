package replica

import (
	"go.etcd.io/raft/v3"
)

// tickStall takes leadership away from a stalled disk. Raft would not: its
// heartbeats need no disk. If handing over fails, the replica is muted.
func (r *Replica) tickStall() {
	if r.awaitsFlush() {
		r.flusher.heldTicks++
	}
	if r.flushIsBehind() {
		r.flusher.heldUntil = r.ticks + second
	}
	r.foresight.tick()
	if r.stallTicks() == handOverTicks {
		r.logger.Warn("the disk has stalled")
		r.HandOver()
	}
}

// stallTicks is for how long the disk has held up the log or the state.
func (r *Replica) stallTicks() int64 { return max(r.writeTicks(), r.stateTicks()) }

func (r *Replica) stateTicks() int64 { return max(r.flusher.heldTicks, r.foresight.stuckTicks) }

func (r *Replica) writeTicks() int64 {
	if !r.writer.running {
		return 0
	}
	return r.ticks - r.writer.started
}

// stalled is true when the disk makes this replica useless. A follower whose
// flush or fetch is slow still helps to commit.
func (r *Replica) stalled() bool {
	return r.writeTicks() >= giveUpTicks || r.stateTicks() >= giveUpTicks && r.soft.RaftState == raft.StateLeader
}
