package simulation

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// group is what a partition's replicas have said, in all of their lives.
type group struct {
	leaders map[uint64]uint32     // by term
	digests map[uint64]uint64     // by index
	rows    map[uint64]store.Sums // likewise
	// By node: the highest index that it has answered from, and that it has shared a digest of.
	shown, compared map[uint32]uint64
	// logIndexes has the index in the log for each index in an answer that differs from it.
	logIndexes map[uint64]uint64
	// committed is the highest index that any has answered from.
	committed uint64
	// overridden is a member that an operator has gone on without. Its state may rightly differ.
	overridden uint64
}

func newGroup() *group {
	return &group{
		leaders: map[uint64]uint32{}, digests: map[uint64]uint64{}, shown: map[uint32]uint64{}, compared: map[uint32]uint64{},
		logIndexes: map[uint64]uint64{}, rows: map[uint64]store.Sums{},
	}
}

func (h *hosted) checkNewLeader() {
	c, g, term := h.s.c, h.s.c.groups[h.Group], h.partition.Now().Term
	c.counts["elections"]++
	other, led := g.leaders[term]
	c.require(!led || other == h.s.id, agreement, "nodes %d and %d both led term %d of partition %d", other, h.s.id, term, h.Group)
	g.leaders[term] = h.s.id
	for later := range g.leaders {
		if later > term {
			return // it was slow to learn that it had won, and has been deposed since
		}
	}
	c.require(h.partition.Applied() >= g.committed, durability, "node %d leads partition %d from index %d, and %d was acknowledged",
		h.s.id, h.Group, h.partition.Applied(), g.committed)
}

func (h *hosted) checkAnswer(answer *api.Answer) {
	c, g := h.s.c, h.s.c.groups[h.Group]
	if answer.Index == 0 || answer.Term != 0 && answer.Digest == nil || h.Dead() { // A pause names an entry that need not be committed.
		return
	}
	index := answer.Index
	if leap := h.partition.ShownIndex() - h.partition.Applied(); leap > 0 && index > leap { // A cut has the log's own index.
		index -= leap
		g.logIndexes[answer.Index] = index
	}
	if !h.answered {
		h.answered = true
		last := h.partition.Status().LastIndex
		c.require(last >= g.shown[h.s.id], oldDisks, "node %d answers with partition %d's log ending at %d, and once had %d",
			h.s.id, h.Group, last, g.shown[h.s.id])
	}
	if strike := c.onWrite; strike != nil && index > g.committed {
		c.onWrite = nil
		c.After(0, func() { strike(h.s.id) })
	}
	g.shown[h.s.id], g.committed = max(g.shown[h.s.id], index), max(g.committed, index)
}

func (h *hosted) checkDigest(digest *replicapb.Digest) {
	c, g := h.s.c, h.s.c.groups[h.Group]
	if g.overridden != 0 && h.partition.Status().Member == g.overridden {
		return
	}
	sum, known := g.digests[digest.Index]
	c.require(!known || sum == digest.Sum, agreement, "node %d has another digest at index %d of partition %d", h.s.id, digest.Index, h.Group)
	if g.compared[h.s.id] != digest.Index { // A follower that has taken its leader's rows has taken the digest too, so that proves nothing.
		rows := h.partition.RowSums()
		if known {
			c.counts["digests"]++
			c.require(slices.Equal(rows, g.rows[digest.Index]), agreement, "node %d has other rows at index %d of partition %d: %v, and not %v",
				h.s.id, digest.Index, h.Group, rows, g.rows[digest.Index])
		}
		g.rows[digest.Index] = rows
	}
	g.digests[digest.Index], g.compared[h.s.id] = digest.Sum, digest.Index
}
