package fault

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/node/member"
)

// Dial opens a connection to a peer. Every connection between nodes is dialed by one of them, so
// dialers alone can cut any link, in either direction.
func (in *Injector) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := in.Host.Dial(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &peerConn{Conn: delay.Writes(conn, in.sendDelay), in: in, addr: addr}, nil
}

// sendDelay is how long the present Conditions hold up a write of so many bytes.
func (in *Injector) sendDelay(bytes int) time.Duration {
	c := in.present()
	in.hit(delayedWrite, c.SendDelay > 0 && bytes > 0)
	stall := lossDelay(bytes, c.Loss, rand.Float64)
	in.hit(lostPacket, stall > 0)
	return c.SendDelay + stall
}

const (
	// packetBytes is what a TCP segment carries on Ethernet.
	packetBytes = 1448
	// firstResend is how long TCP takes to notice and repair a loss. It stands between a fast
	// retransmit, which takes a round trip on a busy connection, and the 200 ms of a timeout.
	firstResend = 10 * time.Millisecond
	// longestResend is where the doubling of that time ends.
	longestResend = time.Second
)

// lossDelay is a model of packet loss, since loopback drops nothing. A write is held up until all of its
// packets have got through. Each is lost with the given chance, also when it is sent again, and each
// further try waits twice as long. The congestion window, which real losses also shrink, is not modeled.
func lossDelay(bytes int, loss float64, draw func() float64) (longest time.Duration) {
	for ; loss > 0 && bytes > 0; bytes -= packetBytes {
		var stall time.Duration
		for resend := firstResend; draw() < loss; resend = min(2*resend, longestResend) {
			stall += resend
		}
		longest = max(longest, stall)
	}
	return longest
}

// gap is one direction of a connection. Bytes vanish without a sign, as behind a pulled cable.
// A stream with a hole in it cannot go on, so once the fault has ended the connection breaks.
type gap struct{ opened atomic.Bool }

func (g *gap) pass(drop bool) (passes bool, err error) {
	if drop {
		g.opened.Store(true)
	} else if g.opened.Load() {
		return false, syscall.ECONNRESET
	}
	return !drop, nil
}

func (g *gap) write(conn net.Conn, b []byte, drop bool) (int, error) {
	switch passes, err := g.pass(drop); {
	case passes:
		return conn.Write(b)
	case err != nil:
		_ = conn.Close()
		return 0, err
	}
	return len(b), nil
}

func (g *gap) read(conn net.Conn, b []byte, drop func() bool) (int, error) {
	for {
		n, err := conn.Read(b)
		if n == 0 {
			return 0, err
		}
		passes, broken := g.pass(drop())
		if passes {
			return n, err
		}
		if broken != nil {
			return 0, broken
		}
	}
}

type peerConn struct {
	net.Conn
	in             *Injector
	addr           string
	sent, received gap
}

const slowWriteTime = 30 * time.Millisecond

func (c *peerConn) Write(b []byte) (int, error) {
	if c.in.hit(slowWrite, slices.Contains(c.in.present().SlowTo, c.addr)) {
		time.Sleep(slowWriteTime)
	}
	return c.sent.write(c.Conn, b, c.in.hit(droppedMessage, slices.Contains(c.in.present().DropTo, c.addr)))
}

func (c *peerConn) Read(b []byte) (int, error) {
	return c.received.read(c.Conn, b, func() bool {
		return c.in.hit(droppedMessage, slices.Contains(c.in.present().DropFrom, c.addr))
	})
}

// Listen wraps a node's listener, so that what it sends can be delayed or dropped. It needs MarkCalls too.
func (in *Injector) Listen(inner net.Listener) net.Listener {
	return listener{in.Host.Listen(inner), in}
}

type listener struct {
	net.Listener
	in *Injector
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// Finding the peer takes some milliseconds, so it waits until a fault asks.
	isClient := sync.OnceValue(func() bool {
		_, found, _ := l.in.Host.Clients.ZoneOf(conn) // a fault that finds no client is reported as missed
		return found
	})
	return &acceptedConn{Conn: delay.Writes(conn, l.in.sendDelay), in: l.in, isClient: isClient}, nil
}

// carriesCalls matches the paths of connections for clients' calls, be they from an SDK or forwarded by a peer.
var carriesCalls = regexp.MustCompile(`^(` + api.CallsPath + `|` + member.LinksPath + `\d+/(leader|follower))$`)

// MarkCalls wraps a node's handler, to learn what each connection is for. TLS hides that from the listener.
func MarkCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if carriesCalls.MatchString(r.URL.Path) {
			conn := r.Context().Value(http.LocalAddrContextKey).(localAddr).conn
			conn.calls.Store(true)
			conn.sdk.Store(r.URL.Path == api.CallsPath)
		}
		next.ServeHTTP(w, r)
	})
}

type acceptedConn struct {
	net.Conn
	in             *Injector
	calls, sdk     atomic.Bool
	isClient       func() bool
	sent, received gap
}

// localAddr is the one thing of a connection's that reaches its handlers through every layer.
type localAddr struct {
	net.Addr
	conn *acceptedConn
}

func (c *acceptedConn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

func (c *acceptedConn) Write(b []byte) (int, error) {
	return c.sent.write(c.Conn, b, c.isCut() || c.in.hit(droppedReply, c.calls.Load() && c.in.present().DropReplies))
}

func (c *acceptedConn) Read(b []byte) (int, error) { return c.received.read(c.Conn, b, c.isCut) }

func (c *acceptedConn) isCut() bool {
	now := c.in.present()
	return c.in.hit(droppedClient, now.DropSDKs && c.sdk.Load() || now.DropClients && c.isClient())
}
