package transport

import (
	"errors"
	"io"
	"os"
	"time"
)

// Receive waits for messages and returns all that have arrived whole. Their
// bytes are never reused. It must not be called by two goroutines at once.
//
// Not calling it for a while is how a receiver slows the sender down, and is
// not mistaken for a failure on either side. Any error is final; io.EOF means
// that the peer closed the connection between two messages.
func (c *Conn) Receive() ([][]byte, error) { return c.receive(false) }

// Borrow is Receive for a caller who copies whatever it keeps, so that a small message which is kept for long
// does not pin all that came along with it. The list and its messages are valid only until the next call, except
// for a message of more than LargeBytes, which has its memory to itself. It returns at most borrowedMessages.
func (c *Conn) Borrow() ([][]byte, error) { return c.receive(true) }

// OnSlowMessage has f called whenever more has come of a message that is slow to arrive, and at each beat until it is whole.
// The peer may be silent within such a message for as long as patience says. It is for the goroutine that receives.
func (c *Conn) OnSlowMessage(patience *SlowPatience, f func()) {
	c.in.slowPatience, c.in.onSlow = patience, f
}

// InSlowMessage tells any goroutine whether such a message is still unfinished, on a connection that lives.
func (c *Conn) InSlowMessage() bool { return c.inSlow.Load() }

// OnHeadway has f called, with the message's age, for each further 32 KiB of a message that is slow to arrive. Unlike OnSlowMessage,
// it says nothing while no bytes come, and a silent peer is given up as soon as ever. It is for the goroutine that receives.
func (c *Conn) OnHeadway(f func(age time.Duration)) { c.in.onHeadway = f }

func (c *Conn) receive(borrow bool) ([][]byte, error) {
	for {
		msgs, err := c.split(borrow)
		if len(msgs) > 0 {
			return msgs, nil
		}
		if err == nil {
			err = c.in.err
		}
		if errors.Is(err, io.EOF) && len(c.in.buf) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, c.abort(err)
		}
		c.noteSlowMessage()
		c.in.noteHeadway()
		c.in.err = c.read()
	}
}

// split takes whole messages from what has been read, and heeds the pings among them.
func (c *Conn) split(borrow bool) ([][]byte, error) {
	resting, slow := c.in.resting, c.in.slow
	msgs, err := c.in.split(borrow)
	if c.inSlow.Load() && c.in.begunAt.IsZero() {
		c.inSlow.Store(false)
	}
	if c.in.resting != resting {
		c.hearRest(c.in.resting)
	}
	if slow && !c.in.slow {
		c.hearPace(false)
	}
	return msgs, err
}

// noteSlowMessage is called after each read that leaves a message unfinished, or brings nothing.
func (c *Conn) noteSlowMessage() {
	if c.in.onSlow != nil && len(c.in.buf) > 0 && c.in.noteUnfinished() {
		if !c.inSlow.Swap(true) {
			c.in.slowBeats = c.in.slowPatience.beats()
		}
		c.in.onSlow()
	}
}

// read waits for any bytes at all.
//
// Silence is counted in read deadlines that pass, not measured on a clock. A
// time in which this process was paused, starved or busy elsewhere then counts
// as one beat, however long it was, and the next beat starts with a look at the
// socket. It also spares busy connections from setting a deadline for each read.
func (c *Conn) read() error {
	size := c.in.wantedSize()
	if c.meter != nil {
		var err error
		if size, err = c.meteredSize(); err != nil {
			return err
		}
	}
	space := c.in.space(size)
	if c.in.slow {
		c.hearPace(true)
	}
	silent := 0
	if c.in.awaitsQuickly() {
		if err := c.readQuickly(space); !errors.Is(err, ErrSilent) || c.in.onQuiet == nil {
			return err
		}
		c.in.onQuiet()
		c.nextDeadline(beat)
		silent = int((quickPatience + beat/2) / beat)
	}
	// The first deadline was set earlier, so it ends only part of a beat.
	for ; ; silent++ {
		if err := c.readOnce(space); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		c.noteSlowMessage()
		patience := c.patience
		if c.inSlow.Load() {
			patience = c.in.slowBeats
		}
		switch {
		case c.nextDeadline(beat):
			silent = 0
		case silent >= patience:
			if c.inSlow.Load() {
				c.in.slowPatience.ranOut(patience)
			}
			return ErrSilent
		}
	}
}

// readOnce reports a deadline only if no bytes have come.
func (c *Conn) readOnce(space []byte) error {
	n, err := c.socket.Read(space)
	c.in.buf = c.in.buf[:len(c.in.buf)+n]
	c.in.filled = n == len(space)
	if n > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// abort ends the connection after a failed read, and returns the reason.
func (c *Conn) abort(err error) error {
	c.mu.Lock()
	if errors.Is(c.err, ErrClosed) {
		err = ErrClosed
	}
	c.fail(err)
	lingers := c.lingers(err)
	c.mu.Unlock()
	if !lingers {
		_ = c.socket.Close() // frees a blocked writer
	}
	c.in.abandon()
	c.in = reader{err: err}
	c.inSlow.Store(false)
	return err
}
