package gateway

import (
	"context"
	"errors"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
)

// busyBeats is the longest time between two batches after which a client's reader may rest.
const busyBeats = quietSweeps / 2

// errMustWait ends a sweep's part in a batch, which the connection's own goroutine then finishes.
var errMustWait = errors.New("the calls must wait for memory")

// intake brings a client's calls from its connection to their routes. It belongs to the connection's goroutine, or while that
// rests, to the node's clock.
type intake struct {
	gateway *Gateway
	client  *served
	in      Calls
	// standing ends when the client may no longer call, and open when its connection has failed.
	standing, open context.Context

	// A batch is first messages, and then calls that cost so much memory, of which a part has been reserved.
	messages       [][]byte
	calls          []*api.Call
	cost, reserved int
	// batchAt is when the last batch came, and gap how long after the one before. urgentAt is when one last could not wait for a beat.
	batchAt, urgentAt time.Time
	gap               time.Duration
}

// run returns when the connection has ended, or should.
func (t *intake) run() {
	for err := error(nil); err == nil; {
		if t.messages, err = t.in.next(); err == nil {
			err = t.forward(true)
		}
		if err == nil && t.gap <= busyBeats*t.gateway.Clock.Interval() && t.isPatient() {
			t.in.rest(&t.gateway.Clock.Clients, func(messages [][]byte) bool {
				t.messages = messages
				err = t.forward(false)
				return err == nil && t.isPatient()
			})
		}
		if errors.Is(err, errMustWait) {
			err = t.forward(true)
		}
	}
}

// isPatient is false for a while after an urgent call, since its caller often has another.
func (t *intake) isPatient() bool { return t.batchAt.Sub(t.urgentAt) > beat.Interval }

// forward takes the batch on from wherever it has got to.
func (t *intake) forward(mayWait bool) (err error) {
	if t.messages != nil {
		if t.reserved, err = t.client.reserve(t.open, t.messages, mayWait); err != nil {
			return err
		}
		if t.calls, err = t.in.decode(t.messages); err != nil {
			return err
		}
		if err := t.standing.Err(); err != nil {
			return err
		}
		t.messages = nil
		t.calls, t.cost = t.client.accept(t.calls)
		t.client.introduce(t.calls)
	}
	// Commands of many fields weigh more than their size.
	if err := t.client.await(t.open, t.cost-t.reserved, mayWait); err != nil {
		return err
	}
	t.noteBatch()
	t.gateway.Forward(t.client, t.calls)
	t.calls = nil
	t.client.release(t.reserved - t.cost)
	return nil
}

func (t *intake) noteBatch() {
	now := time.Now()
	t.batchAt, t.gap = now, now.Sub(t.batchAt)
	if !t.waitsForBeat() {
		t.urgentAt = now
	}
}

// waitsForBeat tells whether nothing would come of the calls before the next beat.
func (t *intake) waitsForBeat() bool {
	clock, layout := &t.gateway.Clock, t.gateway.layout.Load()
	var known *api.Partition
	for _, call := range t.calls {
		owner := layout.Owner(call.Slot)
		if isUrgent(call) || owner != known && !clock.IsFollowedBy(owner.Id) {
			return false
		}
		known = owner
	}
	return known != nil
}
