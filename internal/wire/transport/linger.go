package transport

import (
	"errors"
	"net"
	"os"
	"time"
)

// A link that stands still in both directions looks like a dead peer, whose calls must be withdrawn soon. But a new connection
// would begin a large answer anew, and might stall in the same way. So the connection ends as ever, and only its socket
// stays, in a lingering close: the batch that is being written and what the kernel holds can still arrive, and whatever
// the peer sends is dropped. A closed socket would answer that with a reset, which discards them.

const (
	// lingerBytes is the least batch that is worth that.
	lingerBytes = 32 << 10
	// lingerTime bounds a lingering close, whatever the peer does.
	lingerTime = 2 * time.Minute
)

// LingerAfterSilence must come before Receive. The goroutine that receives must call linger once Receive has failed, and then Close.
// That returns at once, unless the peer fell silent on a connection that has carried a large batch. It then returns
// when the peer hangs up, Close is called, the meter's memory is scarce, or lingerTime has passed.
func (c *Conn) LingerAfterSilence() (linger func()) {
	c.mayLinger = true
	return c.linger
}

// lingers tells whether a connection that has failed for this reason keeps its socket. The caller holds mu.
func (c *Conn) lingers(reason error) bool {
	return c.mayLinger && c.wroteLarge && errors.Is(reason, ErrSilent)
}

func (c *Conn) linger() {
	c.mu.Lock()
	lingers := c.lingers(c.in.err)
	c.mu.Unlock()
	if !lingers {
		return
	}
	dropped, shut := make([]byte, minReadBytes), false
	for began := time.Now(); time.Since(began) < lingerTime && (c.meter == nil || !c.meter.Scarce()); {
		if !shut && c.hasWrittenAll() {
			shut = true
			closeWrite(c.wrapped)
		}
		c.listenFor(beat)
		if _, err := c.socket.Read(dropped); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// hasWrittenAll is for a connection that has failed. It gives up the last batch's buffer.
func (c *Conn) hasWrittenAll() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropBuffers()
	return !c.writing
}

// closeWrite ends the stream below TLS, whose own way to say so could block. A peer that is not told leaves because of the silence.
func closeWrite(socket net.Conn) {
	switch s := socket.(type) {
	case *carrier:
		closeWrite(s.Conn)
	case interface{ NetConn() net.Conn }:
		closeWrite(s.NetConn())
	case interface{ CloseWrite() error }:
		_ = s.CloseWrite() // a broken socket fails its next read
	}
}
