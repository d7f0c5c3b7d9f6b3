package replica

import (
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A leader cuts its applied entries into stretches, and sends the followers that ask the rows that each has written (rows_give.go).
// A follower that stands at the beginning of a stretch, and has all of it committed and synced, takes the rows in place of
// executing it (rows_take.go).
//
// Rows are a copy of whatever the leader has got wrong. So one voter, the checker, is given none, and executes the stretch. Without
// a voter that is fit for that, nobody is given any.
//
// Rows are only a shortcut. Nothing waits for them for long, none is sent twice, and whoever lacks them executes the log.
// journal/design/rows.md has the reasons.
const (
	defaultStretchTicks = second / 10
	// Of so many stretches, all followers execute one, and compare their digests with the leader's.
	defaultCheckEvery = 32
	// A stretch ends early at so much log, or so many notes. Its last entry and the overlays may add more, but past maxRowsBytes it is void.
	maxStretchLogBytes = 1 << 20
	maxStretchBytes    = 2 << 20
	maxRowsBytes       = 8 << 20
	// The memory of its notes serves a next that begins within spareLife, unless it is over spareSlack times what they have needed.
	spareSlack, spareLife = 4, time.Second

	// A follower waits for rows until the leader has had an entry applied for rowsWaitTicks.
	rowsWaitTicks = second * 3 / 10
	// After maxVainWaits in a row, its link is too narrow or too long, and it asks for none for rowsPauseTicks.
	maxVainWaits   = 3
	rowsPauseTicks = 10 * second
	// heldStretchBytes is about what a stretch takes besides its rows.
	heldStretchBytes = 256
	// A follower that has been seen to lag counts as a laggard for laggardTicks.
	laggardTicks = 10 * second
	// A checker that trails by checkerLagBytes changes places with a follower that does not.
	checkerLagBytes = behindBytes
	// A checker may trail by so much log, or by half of what is kept. What it has yet to execute would stay unchecked if it were lost.
	maxUncheckedBytes = 32 << 20
)

// RowsConfig is a part of the Config. Zero values are good.
type RowsConfig struct {
	// Build names the program. Rows pass only between replicas that have the same, and not at all if it is 0.
	Build uint64
	// Tests lower these.
	StretchTicks int64
	CheckEvery   uint64
}

// RowsWish says whether a replica asks for rows while it follows, and whom it gives them while it leads.
type RowsWish struct {
	Ask  bool
	Give Giving
	// Unchecked does without a checker.
	Unchecked bool
}

// Giving chooses among the followers that ask.
type Giving uint8

// GiveLaggards is for a leader that has no time to spare, and serves only followers that would otherwise fall ever further behind.
const (
	GiveNone Giving = iota
	GiveLaggards
	GiveAll
)

// RowsCounts begin at Open.
type RowsCounts struct {
	// As the leader: the stretches whose rows it has sent, and those whose rows were void.
	Given, Voided uint64
	// As a follower: the stretches that it has taken; executed although their rows were sent; and executed since they came without.
	Taken, Executed, Checked uint64
	// SentBytes and ReceivedBytes are of rows, and LogBytes of the entries that it has seen committed.
	SentBytes, ReceivedBytes, LogBytes uint64
}

// SetRows holds until the next call. A replica begins by neither asking nor giving.
func (r *Replica) SetRows(wish RowsWish) { r.rowsWish = wish }

// RowsCounts is Counts.Rows, without the cost of Status.
func (r *Replica) RowsCounts() RowsCounts { return r.counts.Rows }

// fitsStretch is true of the next entry unless every replica must execute it.
func (r *Replica) fitsStretch(e *raftpb.Entry) bool {
	return r.isPlain(e) && !r.hasRefusal(e.GetIndex(), e.GetIndex())
}

// isPlain is true of an entry that changes nothing but the Machine's state, and the time.
func (r *Replica) isPlain(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryNormal && e.GetTerm() == r.applied.term &&
		len(e.Data) >= headerBytes && kind(e.Data[1]) == kindProposal && uint32(e.Data[0]) == r.format
}

func (r *Replica) hasRefusal(first, last uint64) bool {
	return slices.ContainsFunc(r.cfg.Refusals.Own, func(refusal Refusal) bool { return first <= refusal.Index && refusal.Index <= last })
}

// stretchCRC stands in for the digest, which would not show damage to what is taken.
func stretchCRC(s *replicapb.Stretch) uint32 {
	return crc32.Update(crc32.Update(uint32(s.After^s.After>>32), castagnoli, s.Rows), castagnoli, s.Recap)
}

func stretchBytes(s *replicapb.Stretch) int { return len(s.Rows) + len(s.Recap) }
