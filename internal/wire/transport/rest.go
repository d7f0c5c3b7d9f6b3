package transport

import "time"

// Pings tell a side that waits for something that it waits in vain. Where nobody waits, they only
// cost, and a cluster can have a connection for each pair of its partitions. So the side that dialed
// may send restBytes in place of a ping. From then until its next message, neither side pings, counts
// silence or has a timer. What the other side sends meanwhile changes nothing, so the two cannot disagree.

type rest uint8

const (
	awake rest = iota
	restAsked
	restHeard
)

// RestWhen lets the connection rest whenever nothing has been sent for a beat, and unneeded says
// that no message is awaited. It is for the side that dialed.
func (c *Conn) RestWhen(unneeded func() bool) {
	c.unneeded.Store(&unneeded)
}

func (c *Conn) mayRest() bool {
	unneeded := c.unneeded.Load()
	return unneeded != nil && (*unneeded)()
}

// setRest stops or starts both timers. The caller holds mu.
func (c *Conn) setRest(r rest) {
	if c.err != nil || c.pinger == nil {
		return
	}
	var deadline time.Time
	c.rest = r
	if r == awake {
		deadline = time.Now().Add(beat)
		c.pinger.Reset(min(beat, c.pace.beat()))
	} else {
		c.pinger.Stop()
	}
	c.restChanged = true
	_ = c.socket.SetReadDeadline(deadline) // a broken socket fails its next read
}

// hearRest follows the peer into a rest, or out of it.
func (c *Conn) hearRest(resting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !resting {
		c.setRest(awake)
		return
	}
	c.setRest(restHeard)
	if !c.writing && c.queued == 0 {
		c.dropBuffers()
	}
}
