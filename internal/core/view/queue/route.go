package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
)

// A ready job that a pop can ask for by route stands in its route's line too. But most jobs have a random route to themselves, and
// a line has three rows that would be read from random places when the job leaves. So a job that finds its route's line empty is lone:
// it has one row in place of the line, and that is deleted unread. It is seated in the line when another job or a pop comes to the route.
// So a route has either a lone job or a line. journal/design/deep-queues.md has the figures.

var _ = state.Sequenced(loneJobs, 0)

func loneRow(tx *state.Tx, queue, route string, slot uint32) (*state.Sequence, state.Place) {
	return tx.Sequence(tx.Key(loneJobs).Name(queue)), state.Place{Rest: state.Key(tx.Scratch(len(route) + 1 + 2)).Name(route).In(slot)}
}

func (j *job) joinRoute(tx *state.Tx, item ready.Item) {
	l := j.line(j.Route)
	if j.Recalled || l.Len(tx) > 0 || seatLoneJob(tx, j.Queue, j.Route, j.slot) {
		j.RouteTicket = l.AddBriefly(tx, uint8(j.Priority), j.FairnessKey, item)
		return
	}
	lone := ready.NewLone(tx, uint8(j.Priority), j.FairnessKey, item)
	rows, at := loneRow(tx, j.Queue, j.Route, j.slot)
	rows.Insert(at, lone)
	j.RouteTicket = lone.Ticket()
}

func (j *job) leaveRoute(tx *state.Tx) {
	if l := j.line(j.Route); j.Recalled || l.Len(tx) > 0 {
		l.Remove(tx, j.RouteTicket)
		return
	}
	rows, at := loneRow(tx, j.Queue, j.Route, j.slot)
	rows.Delete(at)
}

// seatLoneJob tells whether the route had one.
func seatLoneJob(tx *state.Tx, queue, route string, slot uint32) bool {
	rows, at := loneRow(tx, queue, route, slot)
	lone, ok := rows.Get(at)
	if ok {
		rows.Delete(at)
		line(queue, route).Seat(tx, lone)
	}
	return ok
}

func hasLoneJob(tx *state.Tx, queue, route string) bool {
	rows, at := loneRow(tx, queue, route, api.RouteSlot(tx.Namespace, route))
	_, ok := rows.Get(at)
	return ok
}
