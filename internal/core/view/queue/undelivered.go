package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Some messages turn out to be undeliverable only after their sender has been told that they were accepted:
// a signal that its run never reads, or a job whose run id is taken. Each becomes a dead letter of
// api.UndeliveredQueue, so that it is listed, counted, redriven and discarded as any dead letter is.
//
// None is ever deleted to make room. Its bytes were stored already, as a signal or a job, and like those it has the disk for a bound.

// PushUndelivered keeps a message that cannot be delivered. Its target must be in this partition, on this route.
func PushUndelivered(tx *state.Tx, route string, what *api.Undelivered, payload []byte, why string) {
	if !tx.HasFormat(13) {
		what.Uid = ""
	}
	j := newJob(tx, &api.Push{Queue: api.UndeliveredQueue, Route: route, Payload: payload})
	j.Undelivered, j.LastError = what, api.CleanText(why)
	j.enter(tx, stateDead)
	j.create(tx)
	tx.Tally.Undelivered[what.Reason]++
}
