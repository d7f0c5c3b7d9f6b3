package conformance

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

type deafListener struct{ net.Listener }

func (l deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &deafConn{Conn: conn}, err
}

// deafConn stalls in each large answer, and brings nothing from the client meanwhile.
type deafConn struct {
	net.Conn
	stalled atomic.Bool
}

func (c *deafConn) Write(p []byte) (int, error) {
	c.stalled.Store(len(p) >= burstBytes)
	defer c.stalled.Store(false)
	return stallingConn{c.Conn, 10 * time.Second}.Write(p)
}

func (c *deafConn) Read(p []byte) (int, error) {
	if c.stalled.Load() {
		time.Sleep(200 * time.Millisecond)
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p)
}

// I4: the side that has accepted the link hears no ping, and gives the client up. Its lingering close lets the answer in, after 19 s.
func TestALargeAnswerArrivesOverALinkThatStallsInBothDirections(t *testing.T) {
	readOverALinkThatStalls(t, frontRules{wrap: func(l net.Listener) net.Listener { return deafListener{l} }}, 30*time.Second)
}
