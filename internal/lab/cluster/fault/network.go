package fault

import (
	"context"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/member"
)

// Dial opens a connection to a peer. Every connection between nodes is dialed by one of them, so
// dialers alone can cut any link, in either direction.
func (in *Injector) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &peerConn{Conn: conn, in: in, addr: addr}, nil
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
	for {
		n, err := c.Conn.Read(b)
		if n == 0 {
			return 0, err
		}
		passes, broken := c.received.pass(c.in.hit(droppedMessage, slices.Contains(c.in.present().DropFrom, c.addr)))
		if passes {
			return n, err
		}
		if broken != nil {
			return 0, broken
		}
	}
}

// Listen wraps a node's listener, so that replies can be dropped. It needs MarkCalls too.
func (in *Injector) Listen(inner net.Listener) net.Listener { return listener{inner, in} }

type listener struct {
	net.Listener
	in *Injector
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedConn{Conn: conn, in: l.in}, nil
}

// carriesCalls matches the paths of connections for clients' calls, be they from an SDK or forwarded by a peer.
var carriesCalls = regexp.MustCompile(`^(` + api.CallsPath + `|` + member.LinksPath + `\d+/(leader|follower))$`)

// MarkCalls wraps a node's handler, to learn what each connection is for. TLS hides that from the listener.
func MarkCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if carriesCalls.MatchString(r.URL.Path) {
			r.Context().Value(http.LocalAddrContextKey).(localAddr).conn.calls.Store(true)
		}
		next.ServeHTTP(w, r)
	})
}

type acceptedConn struct {
	net.Conn
	in    *Injector
	calls atomic.Bool
	sent  gap
}

// localAddr is the one thing of a connection's that reaches its handlers through every layer.
type localAddr struct {
	net.Addr
	conn *acceptedConn
}

func (c *acceptedConn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

func (c *acceptedConn) Write(b []byte) (int, error) {
	return c.sent.write(c.Conn, b, c.in.hit(droppedReply, c.calls.Load() && c.in.present().DropReplies))
}
