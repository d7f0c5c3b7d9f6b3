package member

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
)

// A node believes only a layout that descends from its own. A layout that is neither a descendant nor an ancestor
// shows that the cluster has two histories, and nothing in them says which is the true one. The node then reports
// it, refuses links from the other history's nodes, and deletes nothing. journal/design/two-histories.md has the reasons.

const (
	// divergedTime is how long a node with another history is remembered after it was last heard from.
	divergedTime = time.Minute
	// maxDiverged bounds how many are remembered. The links of any others are refused too, but more slowly.
	maxDiverged = 256

	runbook = `see "Two histories" in docs/recovery.md`
)

// divergedNodes are the nodes whose layouts belong to another history, by address.
type divergedNodes struct {
	mu    sync.Mutex
	nodes map[string]divergedNode
}

type divergedNode struct {
	timeline, version uint64
	heardAt           time.Time
	// alone is the node of a history that has only ever had one, or 0.
	alone uint32
}

// add reports whether the node is new.
func (d *divergedNodes) add(addr string, layout *api.Layout) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire()
	_, known := d.nodes[addr]
	if known || len(d.nodes) < maxDiverged {
		n := divergedNode{timeline: layout.Timeline, version: layout.Version, heardAt: time.Now()}
		if len(layout.Nodes) == 1 && layout.Removals() == 0 {
			n.alone = layout.Nodes[0].Id
		}
		d.nodes[addr] = n
	}
	return !known
}

func (d *divergedNodes) expire() {
	maps.DeleteFunc(d.nodes, func(_ string, n divergedNode) bool { return time.Since(n.heardAt) > divergedTime })
}

func (d *divergedNodes) addrs() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire()
	return slices.Sorted(maps.Keys(d.nodes))
}

// predatesCluster is true of a node that runs from a folder which is older than all other nodes, and has had a history of its own since.
// It has none of their groups' writes. journal/bugs/H1-the-true-side-waits-for-a-stray.md has the argument.
func (d *divergedNodes) predatesCluster(node uint32, addr string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire()
	return d.nodes[addr].alone == node
}

// holdsNothing is replica.Config.HoldsNothing.
func (m *Member) holdsNothing(node uint32) bool {
	return m.diverged.predatesCluster(node, m.Layout().Addr(node))
}

// hasDiverged tells whether the layout that a node says it has is known to be of another history.
// If that layout is part of this node's own history, the other node has been mended, and is forgotten.
func (m *Member) hasDiverged(addr string, timeline, version uint64) bool {
	d := &m.diverged
	d.mu.Lock()
	defer d.mu.Unlock()
	n, known := d.nodes[addr]
	switch {
	case !known:
		return false
	case m.Layout().Includes(timeline, version):
		delete(d.nodes, addr)
		return false
	case timeline != n.timeline || version < n.version:
		n.alone = 0 // It may have been mended, and have a newer layout than this node.
		d.nodes[addr] = n
		return false
	}
	n.heardAt = time.Now()
	d.nodes[addr] = n
	return true
}

// believes tells whether a layout may take the place of the node's own.
func (m *Member) believes(own, other *api.Layout) bool {
	// A node that outlives a recovery was asked for its layout then. So whatever else it has came from the lost
	// directory afterwards, and is void. That does not hold if the node is itself the whole directory.
	survived := directory.Supersedes(other, own) && other.Version > own.Version && other.Addr(m.ID) == own.Addr(m.ID) &&
		!slices.Equal(own.Partition(directory.ID).Hosts(), []uint32{m.ID})
	return other.DescendsFrom(own) || survived
}

// learn takes the layout of the node at addr.
func (m *Member) learn(addr string, other *api.Layout) {
	own, sameHistory := m.adopt(other)
	if sameHistory {
		return
	}
	if m.diverged.add(addr, other) {
		m.cfg.Logger.Error("the cluster has two histories: this node keeps all that it has, and takes nothing from the other; "+runbook,
			"other", addr, "version", own.Version, "other_version", other.Version)
	}
	// A link is judged only when it is dialed, and outlives replicas. The two histories may give the node different ids.
	for _, layout := range []*api.Layout{own, other} {
		if node := layout.NodeAt(addr); node != nil {
			m.mesh.Disconnect(node.Id)
		}
	}
	if m.mustHalt(own, other) {
		m.halt(fmt.Sprintf("the cluster has two histories, and this node has stopped its replicas, since %s may have the true one; %s", addr, runbook))
	}
}

// mustHalt tells whether this node could give wrong answers if the other history is the true one. As a rule its
// groups protect themselves, since a replica that may be old waits for its peers. But a lone voter has no peers,
// and nodes that a recovery has given up are a majority of their old groups.
func (m *Member) mustHalt(own, other *api.Layout) bool {
	if directory.Supersedes(own, other) || own.HasForgotten(other.Version) {
		return false // The other node halts, if either must.
	}
	return directory.Supersedes(other, own) || slices.ContainsFunc(own.PartitionsOn(m.ID), m.mayBeOnlyVoter)
}

// mayBeOnlyVoter leaves out a node that a group of one only grows onto. That gets its vote together with a peer.
func (m *Member) mayBeOnlyVoter(p *api.Partition) bool {
	joins := slices.Contains(p.Arriving, m.ID) && len(p.Arriving) < len(p.Nodes) && len(p.Leaving) == 0
	return mayHaveOneVoter(p) && !joins
}

// mayHaveOneVoter looks at the group both as it will be after any move, and as it was before.
func mayHaveOneVoter(p *api.Partition) bool {
	return len(p.Nodes) == 1 || len(p.Hosts())-len(p.Arriving) <= 1
}

// Halted says why the node runs no replica, or is empty. A halt outlasts restarts, and only an operator ends it,
// unless it is that of a replaced process.
func (m *Member) Halted() string {
	if m.replaced.Load() {
		return whyReplaced
	}
	return *m.halted.Load()
}

func (m *Member) halt(why string) {
	if *m.halted.Load() != "" {
		return
	}
	m.cfg.Logger.Error(why)
	if err := m.setHalted(why); err != nil {
		m.cfg.Logger.Error("cannot save that the node has stopped its replicas, so do not restart it", "error", err)
	}
}

func (m *Member) setHalted(why string) error {
	m.mu.Lock()
	m.halted.Store(&why)
	m.applyHalt()
	m.mu.Unlock()
	return m.SaveLayout()
}

// applyHalt follows each change of Halted, and needs mu.
func (m *Member) applyHalt() {
	m.Replicas.CloseLinks()
	m.Gateway.CloseClients()
	m.announce()
}

// Divergence says what the node knows of another history, or is empty.
func (m *Member) Divergence() string {
	var others string
	if addrs := m.diverged.addrs(); len(addrs) > 0 {
		others = fmt.Sprintf("the cluster has two histories, and %s has the other; %s", nameSome(addrs), runbook)
	}
	var kept string
	if name := m.Replicas.SetAside(); name != "" {
		kept = fmt.Sprintf("the cluster has had two histories, and this node's folder %s has the other, from a vouch or a tie of digests; %s", name, runbook)
	}
	return cmp.Or(*m.halted.Load(), others, kept)
}

// askHosts is replicas.Config.AskHosts.
func (m *Member) askHosts(ctx context.Context, p *api.Partition) (reports []*api.ReplicaStatus) {
	for _, status := range m.AskSome(ctx, m.Layout(), p.Hosts()) {
		for _, r := range status.Replicas {
			if r.Partition == p.Id && r.Role != string(replica.RoleStopped) {
				reports = append(reports, r)
			}
		}
	}
	return reports
}

// nameSome keeps a message short, however many addresses there are.
func nameSome(addrs []string) string {
	if len(addrs) == 1 {
		return addrs[0]
	}
	return fmt.Sprintf("%s (and %d more)", addrs[0], len(addrs)-1)
}
