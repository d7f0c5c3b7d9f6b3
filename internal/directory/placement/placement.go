// Package placement decides where replicas and leaders go, and when partitions split. It is a
// function of the layout and of what the nodes report, with no clock, goroutine or connection.
//
// Wishes and unfinished work are all in the layout, and each decision is one change of it. So
// whoever decides can be replaced at any moment, and two who decide at once do no harm, since only
// one of their changes is accepted. Statuses may be stale: that can cost a needless move, and no more.
//
//	survey.go      the layout joined to the statuses, on which all the rest works
//	moves.go       moves that the layout calls for; balance.go, those that even out the load
//	single.go      the one node of a cluster that has one replica
//	lower.go       moves to fewer replicas, which wait until those that stay have been read
//	stalls.go      how long a replica that is not well is waited for
//	leaders.go     which replica leads: preferred zones, and even shares for nodes and zones
//	outage.go      the leads that pile up after a power cut
//	splits.go      the stages of a split
//	wishes.go      an operator's edits; recovery.go, the one after a lost majority
//	rebuild.go     when a damaged replica may be given up; standstill.go, the groups that wait for silent nodes
//	keys.go        the keys of the nodes' certificates, which are revoked with their removal
//	operations.go  what is under way, in words
//	spread.go      the places in a new cluster; copysets.go keeps groups on the same nodes
package placement

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// Statuses holds the latest from each node, by its id. That of a silent node has an Error, and a
// node that has not been asked has none.
type Statuses map[uint32]*api.NodeStatus

// Decision is what to do now.
type Decision struct {
	// Layout is the next version, or nil if nothing is to change.
	Layout    *api.Layout
	HandOvers []HandOver
	// Unread are the replicas that must be read whole before their groups give up others.
	Unread []Replica
	// Notes say what was decided and why, for the log.
	Notes []string
}

// HandOver moves a partition's lead from one node to another.
type HandOver struct{ Partition, From, To uint32 }

// Planner remembers only how long each of its findings has held, so that it acts on none that
// passes, on which nodes replicas have stalled, its last hand-overs, and a recent outage. A new one, which is the zero value, counts afresh.
type Planner struct {
	// HandingOver is set by the caller while earlier hand-overs are under way. No others are then decided.
	HandingOver bool
	// Read is set by the caller too. It has the replicas that have passed a scrub which began after they were called Unread.
	Read map[Replica]bool

	held      map[finding]time.Duration
	shunned   []uint32
	aftermath aftermath
	handed    recentHandOvers
}

// finding is something that will be acted on if it lasts.
type finding struct {
	what            string
	partition, node uint32
}

// round is one Decide. Its survey is of a copy of the layout, which it edits.
type round struct {
	*survey
	Decision
	elapsed      time.Duration
	before, held map[finding]time.Duration
	changed      bool
	// shunned has the nodes on which replicas have stalled, the latest last.
	shunned []uint32
	read    map[Replica]bool
}

// Decide changes neither layout nor statuses. elapsed is the time since the last call.
//
// What is urgent comes first, since each move uses up room for others.
func (p *Planner) Decide(layout *api.Layout, statuses Statuses, elapsed time.Duration) Decision {
	next := proto.CloneOf(layout)
	next.Version++
	r := &round{survey: newSurvey(next, statuses), elapsed: elapsed, before: p.held, held: map[finding]time.Duration{}, shunned: p.shunned, read: p.Read}
	r.findAiling(p.handed)
	r.countAwaitedLeads(p.handed)
	r.recallShunned()
	r.findStalls()
	r.markLost()
	r.finishMoves()
	r.advanceSplits()
	r.findSeat() // again, since it depends on all of those
	r.repair()
	r.noteKeys()
	r.retire()
	r.proposeSplits()
	r.balanceReplicas()
	p.aftermath.follow(r)
	r.balanceLeaders(p.HandingOver, &p.aftermath)
	p.held, p.shunned, p.handed = r.held, r.shunned, p.handed.after(r.HandOvers)
	if r.changed {
		r.Layout = next
	}
	return r.Decision
}

// lasted notes that f holds now, and tells whether it has held in every round for ms. 0 is never.
func (r *round) lasted(f finding, ms int64) bool {
	held, known := r.before[f]
	if known {
		held += r.elapsed
	}
	r.held[f] = held
	return ms > 0 && held.Milliseconds() >= ms
}

// change is called for each edit of the layout.
func (r *round) change(format string, args ...any) {
	r.changed = true
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}
