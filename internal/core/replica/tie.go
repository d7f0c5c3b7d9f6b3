package replica

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/store"
)

// Voters that differ, with no majority against either, are in a tie, and any side may be the only right one. So no side of a tie
// is given up: its voter keeps its seat whatever the placement says. The leader sees to that at the step
// that would take it, so it does not matter why or when a move began (journal/design/ties.md).
//
// It compares afresh before that step, which covers all that answer. For a silent voter it goes by the last comparison, which
// each replica keeps in its state. A silent voter that was never seen to differ may go, or no dead node could be replaced.
//
// A voter that the log has left behind needs a snapshot, or the group would have one failure less to spare, for good. It first
// sets its own state aside.
//
// Otherwise only an operator ends a tie, by emptying the disks of a side or by removing its lost nodes.

// verdict is how a peer's state stands to this replica's.
type verdict int

const (
	unknown verdict = iota
	agrees
	disputed
	outvoted
	emptied // it has asked to become a new member
)

// ties is what comparisons have shown of the peers.
type ties struct {
	findings map[NodeID]finding
	// loaded is where this state began. Earlier comparisons may have been of another.
	loaded position
	// unsaved calls for a flush, since a dispute has begun or ended.
	unsaved bool
	// keepSide calls for a flush that leaves a copy of the state to an operator.
	keepSide bool
}

type finding struct {
	verdict verdict
	at      position // of the last comparison that had the peer's own digest
}

func (t *ties) note(node NodeID, f finding) {
	t.unsaved = t.unsaved || (t.findings[node].verdict == disputed) != (f.verdict == disputed)
	t.findings[node] = f
}

// Abandon names the nodes that an operator has given up for good, even if they hold a side of a tie.
func (r *Replica) Abandon(nodes []NodeID) { r.abandoned = nodes }

func (r *Replica) loadTies(state *replicapb.State) {
	r.ties = ties{findings: map[NodeID]finding{}, loaded: r.applied}
	for _, node := range state.Disputed {
		r.ties.findings[node] = finding{verdict: disputed}
		r.digests.stale = true
	}
}

func (r *Replica) isDisputed(node NodeID) bool {
	return r.ties.findings[node].verdict == disputed && node != r.cfg.Node && !slices.Contains(r.abandoned, node)
}

// listDisputed gives the nodes of the voters that this replica is in a tie with.
func (r *Replica) listDisputed() (nodes []NodeID) {
	for _, m := range r.members.GetList() {
		if !m.Learner && r.isDisputed(nodeOf(m.Id)) {
			nodes = append(nodes, nodeOf(m.Id))
		}
	}
	return nodes
}

// holdsSide tells whether a snapshot would replace a side of a tie. It may be that only the sender knows, or only this replica.
func (r *Replica) holdsSide(offer *replicapb.Offer) bool {
	return r.log != nil && r.isVoter() && (len(r.listDisputed()) > 0 || slices.Contains(offer.State.Disputed, r.cfg.Node))
}

// takeSideCopy gives what the flush that starts now must do to keep this side, or nil.
func (r *Replica) takeSideCopy() func(*store.Flush) error {
	if !r.ties.keepSide {
		return nil
	}
	r.ties.keepSide = false
	f, keep, logger := r.folder(), r.cfg.KeepSide, r.logger
	name, state := fmt.Sprintf("tie-%d-%08x", r.applied.index, r.rand.Uint32()), stateName(r.applied.index)
	return func(flush *store.Flush) error {
		draft := f.path(scratchName, name)
		if err := flush.Checkpoint(f.fs.PathJoin(draft, state)); err != nil {
			return err
		}
		logger.Error("a snapshot replaces a side of a tie, which is kept until you delete it", "folder", name)
		if keep != nil {
			return keep(draft)
		}
		return durable.Rename(f.fs, draft, f.path(divergedPrefix+name))
	}
}

// judgePeers takes a comparison that has this replica's own digest, and is called again as each other one arrives.
func (r *Replica) judgePeers(c comparison, own uint64) {
	if c.at.before(r.ties.loaded) {
		return
	}
	var heardOf []NodeID // in case it has missed the comparison that showed the tie
	for _, other := range c.sums {
		if other.Sum == own {
			heardOf = append(heardOf, other.Disputed...)
		}
	}
	for _, p := range r.peers {
		node := nodeOf(p.id)
		f, other := r.ties.findings[node], c.sums[node]
		switch {
		case c.at.before(f.at):
		case other != nil && other.Sum == own:
			f = finding{agrees, c.at}
		case other != nil:
			f.at = c.at
			if f.verdict != outvoted {
				f.verdict = disputed
			}
		case f.verdict <= agrees && slices.Contains(heardOf, node):
			f.verdict = disputed
		}
		if f.verdict == disputed && !c.at.before(f.at) && r.outvotes(c, own, node) {
			f.verdict = outvoted
		}
		r.ties.note(node, f)
	}
}

// forgetFormerPeers is for a node that leaves the table, and may one day come back with another state.
func (r *Replica) forgetFormerPeers() {
	nodes := nodesOf(r.members)
	for node := range r.ties.findings {
		if !slices.Contains(nodes, node) {
			delete(r.ties.findings, node)
		}
	}
}

// inquiry is the comparison that a leader has logged because a voter is about to go.
type inquiry struct {
	at    position
	table uint32
	began int64
}

// hasCompared begins an inquiry if there is none, and tells whether all who can have answered it.
// One that is heard from and does not answer, as on a stalled disk, counts as silent after digestTicks.
func (r *Replica) hasCompared() bool {
	q := &r.leader.inquiry
	if q.at.term != r.term || q.table != r.members.Version || r.ticks-q.began > 2*digestTicks {
		if index, err := r.proposeComparison(); err == nil {
			*q = inquiry{position{r.term, index}, r.members.Version, r.ticks}
		}
		return false
	}
	awaited := func(p *peer) bool {
		return !r.hasAnswered(nodeOf(p.id)) && (!p.learner || slices.Contains(r.leader.keepingUp, p.id)) &&
			r.ticks-p.heardAt < electionTicks && p.applied+1 >= r.firstIndex()
	}
	if r.ticks-q.began >= digestTicks || !slices.ContainsFunc(r.peers, awaited) {
		return !r.applied.before(q.at)
	}
	if r.ticks-r.digests.asked >= second { // A digest may have been lost.
		_, _ = r.proposeComparison()
	}
	return false
}

// resumeMove takes the step that an inquiry has held up, so that a sound group loses a round trip to it, and not a tick.
func (r *Replica) resumeMove() {
	if q := r.leader.inquiry; r.err == nil && r.leader.leading && !r.muted() && q.at.term == r.term && q.table == r.members.Version {
		r.changeVoters()
	}
}

func (r *Replica) hasAnswered(node NodeID) bool {
	return node == r.cfg.Node || !r.ties.findings[node].at.before(r.leader.inquiry.at)
}

// differsNow is true of a node that has answered the inquiry with another digest.
func (r *Replica) differsNow(node NodeID) bool {
	v := r.ties.findings[node].verdict
	return node != r.cfg.Node && r.hasAnswered(node) && (v == disputed || v == outvoted)
}

// mustStay tells, after an inquiry, whether a voter may be needed. While any differ, so may all that answer and are not outvoted.
func (r *Replica) mustStay(voter uint64) bool {
	node := nodeOf(voter)
	anyDiffers := slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.learner && (r.isDisputed(nodeOf(p.id)) || r.differsNow(nodeOf(p.id))) })
	return r.isDisputed(node) || anyDiffers && (node == r.cfg.Node || r.hasAnswered(node) && r.ties.findings[node].verdict == agrees)
}
