package api

import (
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"
)

// Owner is the partition that owns a slot, or nil.
func (l *Layout) Owner(slot uint32) *Partition {
	all := l.GetPartitions()
	i := sort.Search(len(all), func(i int) bool { return all[i].SlotEnd > slot })
	if i == len(all) {
		return nil
	}
	return all[i]
}

// DataPartitions are all but the directory.
func (l *Layout) DataPartitions() []*Partition {
	all := l.GetPartitions()
	return all[:max(len(all)-1, 0)]
}

// Addr is a node's address, or "".
func (l *Layout) Addr(node uint32) string { return l.Node(node).GetAddr() }

// Node is the one with this id, or nil.
func (l *Layout) Node(id uint32) *Node {
	for _, n := range l.GetNodes() {
		if n.Id == id {
			return n
		}
	}
	return nil
}

// Zone is empty if the node names none, or is not in the layout.
func (l *Layout) Zone(node uint32) string { return l.Node(node).GetZone() }

// Zones are those that the nodes name, in order.
func (l *Layout) Zones() (zones []string) {
	for _, n := range l.GetNodes() {
		if n.Zone != "" {
			zones = append(zones, n.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// NodeAt is the node with this address, or nil.
func (l *Layout) NodeAt(addr string) *Node {
	for _, n := range l.GetNodes() {
		if n.Addr == addr {
			return n
		}
	}
	return nil
}

// Removed tells a node that has left the cluster from one that joined after this layout.
func (l *Layout) Removed(node uint32) bool { return node <= l.GetLastNode() && l.Addr(node) == "" }

// Removals counts the nodes that have been removed.
func (l *Layout) Removals() int { return int(l.GetLastNode()) - len(l.GetNodes()) }

// Partition is the one with this id, or nil.
func (l *Layout) Partition(id uint32) *Partition {
	for _, p := range l.GetPartitions() {
		if p.Id == id {
			return p
		}
	}
	return nil
}

// PartitionsOn are those of which a node may have a replica.
func (l *Layout) PartitionsOn(node uint32) []*Partition {
	return slices.DeleteFunc(slices.Clone(l.GetPartitions()), func(p *Partition) bool { return !p.IsOn(node) })
}

// Public is the layout without what only nodes may see, or have a use for.
func (l *Layout) Public() *Layout {
	if len(l.GetTokens())+len(l.GetAncestors())+len(l.GetChanges())+len(l.GetRevokedOperators()) > 0 {
		l = proto.CloneOf(l)
		l.Tokens, l.Ancestors, l.Changes, l.FormerAddrs, l.RevokedOperators = nil, nil, nil, nil, nil
	}
	return l
}

// maxFolderStores bounds Layout.FolderStores.
const maxFolderStores = 64

// NoteFolderStores makes some the newest of the FolderStores.
func (l *Layout) NoteFolderStores(stores []uint64) {
	all := slices.DeleteFunc(slices.Clone(l.FolderStores), func(known uint64) bool { return slices.Contains(stores, known) })
	all = append(all, stores...)
	l.FolderStores = all[max(len(all)-maxFolderStores, 0):]
}

// ChangeHeader has a random number that is the same in all copies of an operator's change of the layout, so that only one applies.
const ChangeHeader = "Keelson-Change"

// SealedPrefix begins each payload that has been through a client's codec.
const SealedPrefix = "\xffKeelson"

// ClusterHeader names the cluster that a caller knows, so that another one's node passes no judgment on its token.
const ClusterHeader = "Keelson-Cluster"

// AnotherCluster is in that node's refusal, and clients look for these words.
const AnotherCluster = "belongs to another cluster"

// Hosts are the nodes that may have a replica of the partition.
func (p *Partition) Hosts() []uint32 { return slices.Concat(p.GetNodes(), p.GetLeaving()) }

// IsOn tells whether a node is among the partition's Hosts.
func (p *Partition) IsOn(node uint32) bool {
	return slices.Contains(p.GetNodes(), node) || slices.Contains(p.GetLeaving(), node)
}

// Leads tells whether the replica takes itself for its group's leader.
func (r *ReplicaStatus) Leads() bool { return r.GetRole() == "leader" }

// TakesPart tells whether the replica leads or follows, and so is neither stopped, nor new, nor in an election.
func (r *ReplicaStatus) TakesPart() bool { return r.Leads() || r.GetRole() == "follower" }
