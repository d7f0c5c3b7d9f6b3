package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/ready"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// A ready job that a pop can ask for by route stands in its route's line too. But most jobs have a random route to themselves, and
// a line has three rows that would be read from random places when the job leaves. So a job that finds its route's line empty is lone:
// it has one row in place of the line, and that is deleted unread. It is seated in the line when another job or a pop comes to the route.
// So a route has either a lone job or a line. journal/design/deep-queues.md has the figures.

func loneKey(tx *state.Tx, queue, route string, slot uint32) state.Key {
	return tx.Key(loneJobs).Name(queue).Name(route).In(slot)
}

func (j *job) joinRoute(tx *state.Tx, item ready.Item) {
	l := j.line(j.Route)
	if j.Recalled || l.Len(tx) > 0 || seatLoneJob(tx, j.Queue, j.Route, j.slot) {
		j.RouteTicket = l.Add(tx, uint8(j.Priority), j.FairnessKey, item)
		return
	}
	lone := ready.NewLone(tx, uint8(j.Priority), j.FairnessKey, item)
	key := loneKey(tx, j.Queue, j.Route, j.slot)
	tx.Insert(key, lone)
	j.RouteTicket = lone.Ticket()
}

func (j *job) leaveRoute(tx *state.Tx) {
	if l := j.line(j.Route); j.Recalled || l.Len(tx) > 0 {
		l.Remove(tx, j.RouteTicket)
		return
	}
	key := loneKey(tx, j.Queue, j.Route, j.slot)
	tx.Delete(key)
}

// seatLoneJob tells whether the route had one.
func seatLoneJob(tx *state.Tx, queue, route string, slot uint32) bool {
	key := loneKey(tx, queue, route, slot)
	lone, ok := tx.Get(key)
	if ok {
		tx.Delete(key)
		line(queue, route).Seat(tx, lone)
	}
	return ok
}

func hasLoneJob(tx *state.Tx, queue, route string) bool {
	key := loneKey(tx, queue, route, api.RouteSlot(tx.Namespace, route))
	_, ok := tx.Get(key)
	return ok
}
