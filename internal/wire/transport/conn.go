package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxMessageBytes bounds one message. Past it, sending fails with
	// ErrTooLarge and receiving ends the connection.
	MaxMessageBytes = 16 << 20
	// MaxQueuedBytes bounds what waits to be written. A send is accepted whole
	// while less than this waits, and otherwise fails with ErrFull.
	MaxQueuedBytes = 32 << 20

	// beat is how often a silent side pings, unless it has slowed down, and a waiting side counts silence.
	beat = 200 * time.Millisecond
	// A peer that sends nothing for this many beats counts as gone. The side that dialed has
	// somewhere else to go, and gives up in the time of an election. The other only tidies up.
	dialerPatience   = 3
	acceptorPatience = 7
	// slowMessagePatience is for the middle of a slow message, which a new connection would have to begin anew.
	slowMessagePatience = 15
	// linger is how long Close waits for queued messages to be written.
	linger = 100 * time.Millisecond
)

var (
	// ErrFull means that the peer is not keeping up. The connection is still good.
	ErrFull = errors.New("connection has too many bytes waiting to be sent")
	// ErrTooLarge means that a message is over MaxMessageBytes.
	ErrTooLarge = errors.New("message is too large")
	// ErrSilent means that the peer is paused, cut off or gone.
	ErrSilent = errors.New("peer has stopped answering")
	// ErrClosed means that Close was called on this side.
	ErrClosed = errors.New("connection is closed")
)

// Conn is a two-way stream of messages, which stay in order. Its owner must call Close.
//
// Senders encode into one shared buffer, out, and one writer at a time claims
// all of it. Whenever out is not empty, some goroutine is writing or gathering,
// and will look at it again before it stops, or owes a Flush. So batches grow with load, a
// message on a quiet Conn leaves at once, and an idle Conn has no goroutine.
type Conn struct {
	socket    eagerSocket
	wrapped   net.Conn                    // what socket was made from
	mayLinger bool                        // see LingerAfterSilence
	in        reader                      // belongs to the goroutine that calls Receive
	inSlow    atomic.Bool                 // see InSlowMessage
	patience  int                         // in beats
	unneeded  atomic.Pointer[func() bool] // see RestWhen
	// gatherBegan belongs to the goroutine that gathers.
	gatherBegan time.Time
	// These are nil unless SetMeter was called.
	meter   Meter
	life    context.Context
	endLife context.CancelFunc

	mu          sync.Mutex
	out         []byte        // encoded, and not yet claimed
	spare       []byte        // the buffer that was written last, to be the next out
	reusedBytes int           // set by ReuseUpTo
	queued      int           // bytes of messages in out, or being written
	calls       int           // how many sends are in out
	hurry       bool          // one of them was a SendNow
	flushOwed   bool          // a caller of Queue has yet to call Flush
	writing     bool          // a batch or a ping is on its way to the socket
	gathering   bool          // gather is running
	sent        bool          // a message was queued since the last beat
	wroteLarge  bool          // a batch has had lingerBytes
	progress    chan struct{} // if not nil, closed when queued falls or err is set
	pinger      *time.Timer   // nil in a Pipe
	pace        pace
	rest        rest
	restChanged bool  // rest has changed since the last read deadline
	err         error // why nothing more can be sent
}

// Pipe returns the two ends of a connection within this process. They need no pings.
func Pipe() (*Conn, *Conn) {
	a, b := net.Pipe()
	return newConn(a, nil), newConn(b, nil)
}

// newConn wraps a socket from which the bytes in early were already read.
func newConn(socket net.Conn, early []byte) *Conn {
	return &Conn{socket: eager(socket), wrapped: socket, in: newReader(early)}
}

// Close gives queued messages a moment to leave, then ends the connection and
// every call that waits on it. It may be called again, from any goroutine.
func (c *Conn) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), linger)
	defer cancel()
	c.mu.Lock()
	_ = c.awaitBelow(ctx, 1) // what has not left by now is lost, as in any other break
	c.fail(ErrClosed)
	c.mu.Unlock()
	if err := c.socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Ended tells whether the connection has failed or been closed.
func (c *Conn) Ended() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil
}

// fail ends sending, and keeps the first reason. The caller holds mu.
func (c *Conn) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	if c.pinger != nil {
		c.pinger.Stop()
	}
	if c.endLife != nil {
		c.endLife()
	}
	c.dropBuffers()
	c.wake()
}

// dropBuffers is for a caller who holds mu.
func (c *Conn) dropBuffers() {
	if held := cap(c.out) + cap(c.spare); held > 0 {
		c.hold(-held)
	}
	c.out, c.spare = nil, nil
}
