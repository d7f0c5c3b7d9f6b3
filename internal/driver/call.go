package driver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

const (
	// An attempt counts as lost after firstPatience, on top of its wait. That is longer than a node
	// looks for a leader, so that "not applied" can arrive. It doubles, so that a slow cluster is
	// not buried in copies.
	firstPatience = 2500 * time.Millisecond
	maxPatience   = 20 * time.Second
	// maxPooledBytes bounds an encoding buffer that is kept for the next request.
	maxPooledBytes = 16 << 10
)

// call is one request, through all of its attempts.
type call struct {
	wire     api.Call
	body     []byte
	wait     time.Duration
	patience time.Duration
	// doubt is set once any copy of a command may have been applied without our hearing of it.
	doubt bool
	// bounded is set if its caller has a deadline, and may then need to hear that it was not applied.
	bounded bool
	// orphan, if set, is given the reply to an attempt whose caller has gone.
	orphan func(*api.Reply)
	// sent, if set, is called whenever the call has its place on a connection.
	sent func()

	// Of the current attempt.
	link       *link
	sweepsLeft int64
	// swept is set by the first sweep, which may have begun to wait before the attempt did.
	swept bool
	ended chan answer
}

// answer is how an attempt ended.
type answer struct {
	heard     bool
	reply     []byte
	index     uint64
	partition uint32 // whose log index counts in
	resent    bool
}

func (d *Driver) newCall(slot, waitMs uint32) *call {
	c := d.calls.Get().(*call)
	c.wire.Slot = slot
	c.wait = min(time.Duration(waitMs)*time.Millisecond, api.MaxWait)
	c.patience = firstPatience
	return c
}

func (d *Driver) recycle(c *call) {
	if cap(c.body) <= maxPooledBytes && c.orphan == nil { // or its attempt may still be pending
		*c = call{body: c.body, ended: c.ended}
		d.calls.Put(c)
	}
}

func (c *call) encode(m transport.Message) []byte {
	size := m.SizeVT()
	c.body = slices.Grow(c.body[:0], size)[:size]
	_, _ = m.MarshalToSizedBufferVT(c.body) // generated code fails only for a buffer of the wrong size
	return c.body
}

// settle makes attempts until one gets a reply other than "try again", or ctx ends.
func (d *Driver) settle(ctx context.Context, lane *lane, c *call) (*api.Reply, error) {
	var pause Backoff
	var last *api.Error
	_, c.bounded = ctx.Deadline()
	for {
		began := time.Now()
		reply, err := d.attempt(ctx, lane, c)
		if err != nil {
			if barred := d.barred.Load(); barred != nil {
				err = fmt.Errorf("%w, without a connection: %s", err, barred.Message)
			}
			return nil, giveUp(withCause(ctx, err), last, c.doubt)
		}
		if reply == nil {
			continue
		}
		refusal := reply.Error
		if refusal == nil {
			return reply, nil
		}
		// A query has to be made anew for another partition, which is for its caller to do.
		if !refusal.Code.Retryable() || refusal.Code == api.Code_CODE_MOVED && c.wire.Query != nil {
			return nil, refusal
		}
		last = refusal
		c.doubt = c.doubt || refusal.OutcomeUnknown && c.wire.Command != nil
		took := time.Since(began)
		_ = pause.Wait(ctx) // the next attempt looks at ctx
		if c.wire.Command != nil && !c.doubt && c.wait == 0 {
			d.sitOut(ctx, took*4/3)
		}
	}
}

// sitOut waits for ctx's deadline if that is nearer than an attempt takes to be refused. A node
// holds a command while it looks for a leader, so one more attempt would probably be cut off, and
// turn "not applied" into "outcome unknown".
func (d *Driver) sitOut(ctx context.Context, attempt time.Duration) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < attempt {
		select {
		case <-ctx.Done():
		case <-d.life.Done():
		}
	}
}

// attempt sends the call once. It returns nothing at all if the call should be sent again at once.
func (d *Driver) attempt(ctx context.Context, lane *lane, c *call) (*api.Reply, error) {
	if err := d.send(ctx, lane, c); err != nil {
		return nil, err
	}
	if c.sent != nil {
		c.sent()
	}
	var a answer
	select {
	case a = <-c.ended:
	case <-ctx.Done():
		c.doubt = c.wire.Command != nil
		d.abandon(lane, c)
		return nil, ctx.Err()
	}
	reply := new(api.Reply)
	lost := !a.heard || reply.UnmarshalVT(a.reply) != nil
	if lost || a.resent {
		c.doubt = c.wire.Command != nil
	}
	// A refusal that does not come from the log knows nothing of earlier copies.
	if reply.Error != nil && a.index == 0 && c.doubt {
		reply.Error.OutcomeUnknown = true
	}
	if lost {
		if c.link == d.link.Load() {
			c.patience = min(2*c.patience, maxPatience)
		}
		d.note(c.link, lane, false)
		return nil, nil
	}
	if answerer := d.routes.Load().lanes[a.partition]; answerer != nil {
		raise(&answerer.index, a.index)
	}
	if len(reply.GetStep().GetEvent().GetEffects()) > 0 {
		d.hearsay.Add(1)
	}
	// A node that is cut off can still answer stale reads, and is soon overloaded if it leads.
	// So neither proves anything.
	if code := reply.Error.GetCode(); code == api.Code_CODE_UNAVAILABLE {
		d.note(c.link, lane, false)
	} else if code != api.Code_CODE_OVERLOADED && !c.wire.Stale {
		d.note(c.link, lane, true)
	}
	return reply, nil
}

// note keeps the current link's record.
func (d *Driver) note(on *link, lane *lane, worked bool) {
	if on != d.link.Load() {
		return
	}
	if worked {
		d.trouble.end()
		lane.trouble.end()
		if lane.worksOn.Load() != on && lane.worksOn.Swap(on) != on {
			lane.abort(func(c *call) bool { return c.link != d.link.Load() })
		}
	} else {
		d.trouble.begin()
		lane.trouble.begin()
	}
}

// send begins an attempt, waiting for a connection with room if it must. After an error nothing was sent.
func (d *Driver) send(ctx context.Context, lane *lane, c *call) error {
	for {
		if err := ctx.Err(); err != nil {
			return err
		}
		l := d.link.Load()
		lane.enter(c, l)
		err := l.conn.SendWait(ctx, &c.wire)
		if err == nil {
			return nil
		}
		c.withdraw(lane)
		select {
		case <-l.replaced:
		case <-ctx.Done():
		}
		if err := d.Err(); err != nil {
			return err
		}
	}
}

func (c *call) withdraw(lane *lane) {
	lane.deliver(c.wire.Tag, answer{})
	<-c.ended
}

// abandon ends the caller's part in an attempt that has been sent.
func (d *Driver) abandon(lane *lane, c *call) {
	if c.orphan == nil {
		c.withdraw(lane)
		return
	}
	go func(ended <-chan answer, orphan func(*api.Reply)) {
		var reply api.Reply
		if a := <-ended; a.heard && reply.UnmarshalVT(a.reply) == nil {
			orphan(&reply)
		}
	}(c.ended, c.orphan)
}
