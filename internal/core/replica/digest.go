package replica

import (
	"fmt"
	"maps"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	digestTicks = 5 * second // between two comparisons, while the state changes
	maxDigests  = 16         // indexes remembered, for peers that apply later
)

// digests compares the replicas' states. A digest covers the whole history of
// writes, so a comparison that is missed only delays the finding.
type digests struct {
	stale    bool  // the Machine has applied something since the last comparison
	asked    int64 // tick
	recent   []comparison
	mismatch string

	// givers has the nodes whose rows or snapshots it has taken since all members last agreed, each with the last index of those.
	// It has its own node too if it was opened with any, since that state may be a snapshot.
	givers map[NodeID]uint64
	// failedCheck is set if it has parted from its leader within a stretch that all must execute.
	failedCheck bool
}

func (d *digests) noteGiver(node NodeID, index uint64) {
	if d.givers == nil {
		d.givers = map[NodeID]uint64{}
	}
	d.givers[node] = index
}

// awaitsAgreement keeps a leader awake until the next comparison, which a rest would put off.
func (d *digests) awaitsAgreement() bool { return d.stale && d.mismatch != "" }

func (d *digests) listGivers() []NodeID { return slices.Sorted(maps.Keys(d.givers)) }

type comparison struct {
	at   position // An index alone would not tell apart the histories before and after a vouch.
	sums map[NodeID]*replicapb.Digest
}

func (r *Replica) requestDigests() {
	if d := &r.digests; (d.stale && len(r.peers) > 0 || r.copies.wanted != nil) && r.ticks-d.asked >= digestTicks {
		_, _ = r.proposeComparison() // if it is refused, stale stays set
	}
}

func (r *Replica) proposeComparison() (index uint64, err error) {
	r.digests.asked = r.ticks
	return r.propose(kindDigest, nil)
}

func (r *Replica) shareDigest() {
	r.digests.stale = false
	if r.isFenced() {
		return
	}
	digest := &replicapb.Digest{
		Term: r.applied.term, Index: r.applied.index, Sum: r.store.Digest(), Givers: r.digests.listGivers(), Disputed: r.listDisputed(),
	}
	for _, node := range nodesOf(r.members) {
		r.send(node, &replicapb.Message{Digest: digest})
	}
	r.recordDigest(r.cfg.Node, digest)
}

func (r *Replica) recordDigest(node NodeID, digest *replicapb.Digest) {
	if r.isFenced() { // Its state is known to be of no use.
		return
	}
	d, at := &r.digests, position{digest.Term, digest.Index}
	i := slices.IndexFunc(d.recent, func(c comparison) bool { return c.at == at })
	if i < 0 {
		if len(d.recent) == maxDigests {
			d.recent = slices.Delete(d.recent, 0, 1)
		}
		i = len(d.recent)
		d.recent = append(d.recent, comparison{at, map[NodeID]*replicapb.Digest{}})
	}
	d.recent[i].sums[node] = digest
	r.compare(d.recent[i])
	// Comparisons go on during a tie, so that even an idle group finds its end.
	d.stale = d.stale || len(digest.Disputed) > 0 || len(r.listDisputed()) > 0
}

// compare stops this replica if a majority agrees against it. If there is no
// such majority, nobody can tell who is wrong, and all that is left is to be loud.
func (r *Replica) compare(c comparison) {
	own, ok := c.sums[r.cfg.Node]
	if !ok {
		return
	}
	r.judgePeers(c, own.Sum)
	nodes := nodesOf(r.members)
	var differing []NodeID
	for _, node := range nodes {
		if other, ok := c.sums[node]; ok && other.Sum != own.Sum {
			differing = append(differing, node)
		}
	}
	if len(differing) == 0 {
		if len(c.sums) >= len(nodes) {
			r.digests.mismatch, r.digests.failedCheck = "", false
			maps.DeleteFunc(r.digests.givers, func(_ NodeID, index uint64) bool { return index <= c.at.index })
		}
		return
	}
	r.digests.mismatch = fmt.Sprintf("at index %d, the state differs from that of nodes %v", c.at.index, differing)
	r.counts.Mismatches++
	r.logger.Error("replicas disagree", "error", r.digests.mismatch)
	// While a member is being rebuilt, or seats are changing hands, the group cannot spare a second one.
	maySpare := len(nodes) == len(r.members.List) && !isJoint(r.members)
	if maySpare && slices.ContainsFunc(differing, func(node NodeID) bool { return r.outvotes(c, c.sums[node].Sum, r.cfg.Node) }) {
		r.Fail(fmt.Errorf("%w: %s", errDamaged, r.digests.mismatch))
	}
}

// outvotes tells whether a majority of the voters have a sum, and count against a node.
func (r *Replica) outvotes(c comparison, sum uint64, loser NodeID) bool {
	voters, votes := 0, 0
	for _, m := range r.members.List {
		if m.Learner {
			continue
		}
		voters++
		if other, ok := c.sums[nodeOf(m.Id)]; ok && other.Sum == sum && r.countsAgainst(c, loser, nodeOf(m.Id)) {
			votes++
		}
	}
	return votes > voters/2
}

// countsAgainst tells whether a digest is a vote against a node that differs. One that came with a third's rows only repeats what that
// third says, unless its sender too had to execute the entries at which this replica went its own way. A snapshot spares it that.
// A giver whose own state may since have come from a snapshot is a third too: its copies repeat what it said before.
func (r *Replica) countsAgainst(c comparison, loser, sender NodeID) bool {
	other := c.sums[sender]
	sameGiver := c.sums[loser] != nil && !slices.Contains(c.sums[loser].Givers, loser)
	copiesThird := slices.ContainsFunc(other.Givers, func(giver NodeID) bool { return giver != sender && (giver != loser || !sameGiver) })
	return !copiesThird || loser == r.cfg.Node && r.digests.failedCheck && !slices.Contains(other.Givers, sender)
}

// RowSums reads every row on the loop, which suits only a small state. It panics with a store.Failure as other reads do.
func (r *Replica) RowSums() store.Sums { return r.store.Sums() }
