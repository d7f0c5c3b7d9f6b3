package transport

import (
	"time"
)

// Each side pings when it has sent nothing for a beat, and counts the beats in which it hears nothing.
// A ping is the length zero. A varint can spell that in several ways, and each has its own meaning.
var (
	pingBytes      = []byte{0}
	restBytes      = []byte{0x80, 0}             // no more pings until the next message (rest.go)
	slowPingBytes  = []byte{0x80, 0x80, 0}       // the next may be a slowBeat away (pace.go)
	quickPingBytes = []byte{0x80, 0x80, 0x80, 0} // the next is at most a quickBeat away (quick.go)
)

// watch starts the pings, and the count of the peer's silence.
func (c *Conn) watch(patience int) *Conn {
	c.patience = patience
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pinger, c.pace.since = time.AfterFunc(beat, c.ping), time.Now()
	c.pace.quick = quickening{allowed: patience == acceptorPatience, since: time.Now()}
	c.listenFor(beat)
	return c
}

// ping runs on every beat. An idle Conn also gives up its buffers here.
func (c *Conn) ping() {
	var signal []byte
	mayRest := c.mayRest() // asked first, so that any later message shows in sent
	c.mu.Lock()
	idle := c.err == nil && c.rest == awake && (!c.sent || c.pace.slow || c.pace.quick.on) && !c.writing && c.queued == 0
	if idle {
		if !c.pace.quick.on || c.pace.quick.spared {
			c.dropBuffers()
		}
		c.writing = true
		if mayRest {
			c.setRest(restAsked)
			signal = restBytes
		} else {
			signal = c.pace.nextPing()
		}
	}
	c.sent = false
	c.putOffPing()
	if !idle {
		if len(c.out) > 0 { // Whoever is to write it may wait long for a processor, and the peer would take that for silence.
			c.writeNow()
		} else {
			c.mu.Unlock()
		}
		return
	}
	c.mu.Unlock()
	_, err := c.socket.Write(signal)
	c.write(c.release(nil, err), 0)
}

// nextDeadline sets the next read deadline, and reports whether the silence so far is excused by a rest.
func (c *Conn) nextDeadline(in time.Duration) (excused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rest == awake {
		c.listenFor(in)
	}
	excused, c.restChanged = c.restChanged, false
	return excused
}

// listenFor sets the read deadline. It needs no error, since a broken socket fails its next read.
func (c *Conn) listenFor(d time.Duration) { _ = c.socket.SetReadDeadline(time.Now().Add(d)) }
