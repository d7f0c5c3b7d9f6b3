package replica

import "keelson.dev/keelson/internal/core/replica/replicapb"

const MaxUnsyncedBytes = maxUnsyncedBytes

func (r *Replica) IncarnationOf(member uint64) uint64 { return r.incarnationOf(member) }

func (r *Replica) NewestTable() *replicapb.Members { return r.newestTable }

func (r *Replica) Life() uint64 { return r.life }

// MayCheckAs asks as if the table said that a node's member is outgoing, or is not.
func (r *Replica) MayCheckAs(node NodeID, outgoing bool) bool {
	for _, p := range r.peers {
		if m := findMember(r.members, p.id); nodeOf(p.id) == node {
			defer func(was bool) { m.Outgoing = was }(m.Outgoing)
			m.Outgoing = outgoing
			return r.mayCheck(p)
		}
	}
	return false
}
