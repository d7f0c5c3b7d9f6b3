package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// rowsPlan says how a run's followers take their leaders' rows. In the zero one they never do.
type rowsPlan struct {
	config replica.RowsConfig
	// changing has each replica draw its wish and its memory anew, again and again. Otherwise all ask and give.
	changing bool
	// unchecked is --follower-rows always, which has the most rows taken.
	unchecked bool
	rand      *rand.Rand
}

// drawRows has rows forced off, forced on and changing by turns.
func drawRows(seed uint64) rowsPlan {
	turn := (seed + seed/3) % 3 // so that it meets each of the other choices that go by threes
	if turn == 0 {
		return rowsPlan{}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	// Where next to no stretch is checked, only the comparison of rows can find a wrong one.
	config := replica.RowsConfig{Build: 1, StretchTicks: 1 + random.Int64N(5), CheckEvery: []uint64{2, 8, 0, 1 << 20}[random.IntN(4)]}
	return rowsPlan{config, turn == 2, seed/9%2 == 0, random}
}

func (h *hosted) tendRows() {
	c := h.s.c
	if h.partition == nil || c.rows.rand == nil {
		return
	}
	now, before := h.partition.RowsCounts(), h.counted
	h.counted = now
	c.counts["stretches taken"] += int(now.Taken - before.Taken)
	c.counts["stretches checked"] += int(now.Checked - before.Checked)
	c.counts["stretches executed"] += int(now.Executed - before.Executed)
	c.counts["stretches voided"] += int(now.Voided - before.Voided)
	if c.Now() < h.rowsAt {
		return
	}
	wish, random := replica.RowsWish{Ask: true, Give: replica.GiveAll}, c.rows.rand
	h.rowsAt = c.Now() + time.Duration(random.Int64N(int64(3*time.Second)))
	if c.rows.changing {
		wish = replica.RowsWish{Ask: random.IntN(4) > 0, Give: min(replica.Giving(random.IntN(8)), replica.GiveAll)}
		room := []int{0, 1 << 10, 8 << 10, math.MaxInt, math.MaxInt, math.MaxInt}[random.IntN(6)]
		h.partition.LimitBuffers(replica.BufferLimits{FlushAt: math.MaxInt, HoldAt: math.MaxInt, Log: math.MaxInt, Rows: room})
	}
	wish.Unchecked = c.rows.unchecked
	h.partition.SetRows(wish)
}

// givenStretch is the last whose rows a leader has sent, and to whom.
type givenStretch struct {
	term, from uint64
	takers     []uint32
}

// checkStretch sees to it that some voter besides the leader has to execute each.
func (h *hosted) checkStretch(to uint32, s *replicapb.Stretch) {
	c, given := h.s.c, &h.given
	if c.rows.unchecked || !s.HasRows {
		return
	}
	if given.term != s.Term || given.from != s.From {
		*given = givenStretch{term: s.Term, from: s.From}
		c.counts["stretches with a checker"]++
	}
	given.takers = append(given.takers, to)
	executes := func(m replica.Member) bool {
		return !m.Learner && m.Node != h.s.id && !slices.Contains(given.takers, m.Node)
	}
	c.require(slices.ContainsFunc(h.partition.Status().Members, executes), agreement,
		"node %d leaves no voter of partition %d to execute entries %d to %d", h.s.id, h.Group, s.From+1, s.To)
}

// checkAlarm is given each line of a replica's log. One that executes a stretch compares its digest with its leader's.
func (h *hosted) checkAlarm(message, line string) {
	c := h.s.c
	c.require(message != "replicas disagree" || c.groups[h.Group].overridden != 0, agreement, "node %d has logged for partition %d: %s", h.s.id, h.Group, line)
}
