package transport

// pollBytes bounds what one Poll reads. So much may also wait in a muffled socket without waking anybody.
const pollBytes = 64 << 10

// CanPoll tells whether the socket can be read without the risk of waiting. Muffle and Poll need that.
func (c *Conn) CanPoll() bool { return pollable(c.socket) != nil }

// Muffle keeps the peer's writes from waking any thread, or undoes that. Go's poller would otherwise wake for each, even while
// no goroutine reads. A muffled connection must be read only by Poll.
func (c *Conn) Muffle(muffled bool) {
	bytes := 1
	if muffled {
		bytes = pollBytes
	}
	if err := pollable(c.socket).wakeAt(bytes); err != nil && !muffled && c.in.err == nil {
		c.in.err = err
	}
}

// Poll is Borrow that never waits, and so may give no messages. Unless it reports that the socket is drained, something is left
// that needs Borrow: more bytes than the buffer has room for, or an error.
func (c *Conn) Poll() (msgs [][]byte, drained bool) {
	r := &c.in
	if msgs, err := c.split(true); len(msgs) > 0 || err != nil || r.err != nil {
		return msgs, false
	}
	space := r.buf[len(r.buf):min(cap(r.buf), len(r.buf)+pollBytes)]
	if len(space) == 0 {
		return nil, false
	}
	var n int
	n, r.err = pollable(c.socket).tryRead(space)
	r.buf, r.filled = r.buf[:len(r.buf)+n], n == len(space)
	msgs, err := c.split(true)
	return msgs, !r.filled && r.err == nil && err == nil
}
