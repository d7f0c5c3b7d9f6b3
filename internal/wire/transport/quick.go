package transport

import (
	"errors"
	"os"
	"time"
)

// A side that has much to say anyway promises, with quickPingBytes, to say something in every quickBeat. Its peer can then
// tell a hiccup from a failure sooner. The promise holds until a ping of another kind, so a peer that does not know of it,
// or is never given it, is as patient as ever. journal/design/silent-leaders.md has the numbers.

const (
	quickBeat = 40 * time.Millisecond
	// With over manySends messages in a slowBeat, there are fewer quick pings than messages.
	manySends = int(slowBeat / quickBeat)
	// quickPatience allows for a hiccup of 300 ms that begins just before a ping is due.
	quickPatience = 300*time.Millisecond + quickBeat + 20*time.Millisecond
	// lastLook follows that, for bytes that have come while this process was not running.
	lastLook = 10 * time.Millisecond
)

// quickening counts a side's messages, to decide on its promise.
type quickening struct {
	// allowed is set for a side on which its peer depends.
	allowed bool
	on      bool
	since   time.Time
	sends   int // since then
	// spares may be nil. spared is set while the promise rests on one of them, and askedAt is when one was last asked for.
	spares  *Spares
	spared  bool
	askedAt time.Time
}

// countSend reports whether the promise begins.
func (q *quickening) countSend(messages int) (begins bool) {
	q.spares.earn(messages)
	if q.sends += messages; q.on || !q.allowed {
		return false
	}
	if q.sends > manySends {
		q.on = time.Since(q.since) < slowBeat
		q.since, q.sends = time.Now(), 0
	}
	return q.on || q.takeSpare()
}

// takeSpare is for a side that makes no promise of its own.
func (q *quickening) takeSpare() bool {
	if q.spares != nil && q.allowed && time.Since(q.askedAt) >= slowBeat {
		q.askedAt = time.Now()
		if q.spared = q.spares.take(); q.spared {
			q.on, q.since, q.sends = true, q.askedAt, 0
		}
	}
	return q.on
}

// goesOn is for a ping that will be sent. It ends the promise once there is less to say.
func (q *quickening) goesOn() bool {
	if age := time.Since(q.since); q.on && age >= slowBeat {
		q.on, q.spared = q.sends >= int(age/quickBeat), false
		q.since, q.sends = time.Now(), 0
	}
	return q.on || q.takeSpare()
}

// OnQuiet is for a connection between equals. Each side then promises quick pings while it is busy, and f is called when the
// peer has broken that promise. The connection goes on, for as long as any other would. It is for the goroutine that receives.
func (c *Conn) OnQuiet(f func()) {
	c.in.onQuiet, c.in.quickPatience = f, quickPatience
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pace.quick.allowed = c.pinger != nil
}

// awaitsQuickly is false within a message, whose rest may be held up by a narrow link.
func (r *reader) awaitsQuickly() bool { return r.quick && r.quickPatience > 0 && len(r.buf) == 0 }

// readQuickly fails with ErrSilent once the peer has broken its promise. As in read, a time in which this process
// did not run counts for one beat at most.
func (c *Conn) readQuickly(space []byte) error {
	left, allowed, since := c.in.quickPatience, beat, time.Now()
	for {
		if err := c.readOnce(space); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		wasLastLook, now := left <= 0, time.Now()
		left, since = left-min(now.Sub(since), allowed), now
		if allowed = min(left, beat); left <= 0 {
			allowed = lastLook
		}
		switch {
		case c.nextDeadline(allowed):
			left = c.in.quickPatience
		case wasLastLook:
			return ErrSilent
		}
	}
}
