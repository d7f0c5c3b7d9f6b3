package replica

import (
	"fmt"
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
}

type comparison struct {
	at   position // An index alone would not tell apart the histories before and after a vouch.
	sums map[NodeID]uint64
}

func (r *Replica) requestDigests() {
	if d := &r.digests; (d.stale && len(r.peers) > 0 || r.copies.wanted != nil) && r.ticks-d.asked >= digestTicks {
		d.asked = r.ticks
		_, _ = r.propose(kindDigest, nil) // if it is refused, stale stays set
	}
}

func (r *Replica) shareDigest() {
	r.digests.stale = false
	if r.isFenced() {
		return
	}
	digest := &replicapb.Digest{Term: r.applied.term, Index: r.applied.index, Sum: r.store.Digest()}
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
		d.recent = append(d.recent, comparison{at, map[NodeID]uint64{}})
	}
	d.recent[i].sums[node] = digest.Sum
	r.compare(d.recent[i])
}

// compare stops this replica if a majority agrees against it. If there is no
// such majority, nobody can tell who is wrong, and all that is left is to be loud.
func (r *Replica) compare(c comparison) {
	own, ok := c.sums[r.cfg.Node]
	if !ok {
		return
	}
	nodes := nodesOf(r.members)
	var differing []NodeID
	votes, most := map[uint64]int{}, 0
	for _, node := range nodes {
		if sum, ok := c.sums[node]; ok && sum != own {
			differing = append(differing, node)
			votes[sum]++
			most = max(most, votes[sum])
		}
	}
	if len(differing) == 0 {
		if len(c.sums) >= len(nodes) {
			r.digests.mismatch = ""
		}
		return
	}
	r.digests.mismatch = fmt.Sprintf("at index %d, the state differs from that of nodes %v", c.at.index, differing)
	r.counts.Mismatches++
	r.logger.Error("replicas disagree", "error", r.digests.mismatch)
	// While a member is being rebuilt or moved, the group cannot spare a second one.
	if most > len(nodes)/2 && hasArrived(r.members) {
		r.Fail(fmt.Errorf("%w: %s", errDamaged, r.digests.mismatch))
	}
}

// RowSums reads every row on the loop, which suits only a small state. It panics with a store.Failure as other reads do.
func (r *Replica) RowSums() store.Sums { return r.store.Sums() }
