package replica

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A member in doubt need not wait for a silent node while the others are a majority. They readmit it by committing two tables
// without it. The first was made after all that it may have forgotten, and so no forgotten vote can elect anybody any more.
// Whoever holds the second knows that the first is committed, and with it the member's new incarnation.
// journal/bugs/K14-a-leader-readmits-a-rebooted-member.md has the argument.

// readmitTicks is how long a member waits for all its peers before it asks.
const readmitTicks = 2 * second

func (r *Replica) mayBeReadmitted() bool {
	return r.standsAside() && r.log != nil && !r.doubt.vouched && !r.disowned() && !r.isSuperseded()
}

// askForReadmission adds the request to a roll call, if it is time.
func (r *Replica) askForReadmission(call *replicapb.RollCall) {
	if !r.mayBeReadmitted() || r.ticks-r.doubt.began < readmitTicks {
		return
	}
	d, own := r.doubt, r.incarnationOf(r.home.member)
	if self := findMember(r.newestTable, r.home.member); self.GetReadmitted() == d.returnTicket && self.GetIncarnation() != own {
		d.returnTicket = r.rand.Uint64() // It has claimed a later incarnation from all its peers meanwhile.
	}
	call.ReturnTicket, call.Claim = d.returnTicket, own+1
}

// readmit has a leader take the next step for a member that has asked.
func (r *Replica) readmit(call *replicapb.RollCall) {
	next := proto.CloneOf(r.members)
	switch m := findMember(next, call.Member); {
	case m == nil || m.Readmitted == call.ReturnTicket || isJoint(next):
		return
	case m.Returning == call.ReturnTicket:
		m.Returning, m.Readmitted = 0, call.ReturnTicket
	case call.Claim > r.incarnationOf(m.Id):
		m.Returning, m.Readmitted, m.Incarnation = call.ReturnTicket, 0, call.Claim
	default:
		return
	}
	r.changeMembers(next)
}

// isReadmitted is true once the replica may resume, whoever is silent.
func (r *Replica) isReadmitted() bool {
	if !r.mayBeReadmitted() || !r.roster.isSaved() {
		return false
	}
	d, self := r.doubt, findMember(r.newestTable, r.home.member)
	if self.GetReadmitted() != d.returnTicket || self.GetIncarnation() != r.incarnationOf(r.home.member) {
		return false
	}
	for _, report := range d.reports {
		if report.Leads && report.Round == d.round && report.Applied >= r.newestTable.GetAt().GetIndex() {
			return true
		}
	}
	return false
}

// hearIncarnations takes up those of a committed table.
func (r *Replica) hearIncarnations(table *replicapb.Members) {
	for _, m := range table.List {
		r.hearStandings(&replicapb.Standing{Member: m.Id, Incarnation: m.Incarnation})
	}
}
