package mesh

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

// freezing is the accepting end of a connection. It writes nothing until thawAt.
type freezing struct {
	net.Conn
	thawAt atomic.Pointer[time.Time]
}

func (f *freezing) Write(buf []byte) (int, error) {
	if at := f.thawAt.Load(); at != nil {
		time.Sleep(time.Until(*at))
	}
	return f.Conn.Write(buf)
}

func (f *freezing) freeze(d time.Duration) { f.thawAt.Store(new(time.Now().Add(d))) }

type hijackable struct {
	http.ResponseWriter
	socket net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.socket, bufio.NewReadWriter(bufio.NewReader(h.socket), bufio.NewWriter(h.socket)), nil
}

// connectWithPings has the cluster's next connection made by a real handshake, and gives its far socket.
func (c *cluster) connectWithPings() *freezing {
	socket, other := net.Pipe()
	frozen := &freezing{Conn: other}
	c.connect = func() (near, far *transport.Conn) {
		accepted := make(chan *transport.Conn)
		go func() {
			request, _ := http.ReadRequest(bufio.NewReader(frozen))
			conn, _ := transport.AcceptAsEqual(hijackable{httptest.NewRecorder(), frozen}, request)
			accepted <- conn
		}()
		near, err := transport.Network(func(context.Context, string, string) (net.Conn, error) { return socket, nil }).Dial(c.t.Context(), "n:1", "/", nil)
		if err != nil {
			c.t.Error(err)
		}
		return near, <-accepted
	}
	return frozen
}

// keepBusy repeats something for long enough that both sides promise quick pings, and forgets its events.
func (c *cluster) keepBusy(work func()) {
	for range 100 {
		work()
		time.Sleep(10 * time.Millisecond)
	}
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events = nil
}

func TestAllGroupsHearOfABusyNodeThatFallsSilentButNotOfAHiccup(t *testing.T) {
	inCluster(t, func(c *cluster) {
		far := c.connectWithPings()
		c.open(1, 1)
		c.open(1, 3)
		c.open(2, 1)
		c.send(1, 2, 1, 10)
		c.expect("dial 2", "p1@2 gets 10 from 1")
		c.keepBusy(func() { c.send(2, 1, 1, 11) })

		far.freeze(300 * time.Millisecond)
		time.Sleep(400 * time.Millisecond)
		c.expect()

		c.keepBusy(func() { c.send(2, 1, 1, 11) })
		far.freeze(500 * time.Millisecond)
		time.Sleep(380 * time.Millisecond)
		c.expect("p1@1 loses 2", "p3@1 loses 2")

		time.Sleep(200 * time.Millisecond)
		c.send(2, 1, 3, 30)
		c.expect("p3@1 gets 30 from 2") // on the same connection
	})
}

func TestRelaysGoRoundABusyNodeWhileItIsSilent(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const suspected, done = "gateway, suspect 4", "done 0"
		far := c.connectWithPings()
		c.leader = 4
		c.keepBusy(func() { c.relay(1) })

		far.freeze(500 * time.Millisecond)
		c.relay(1)
		c.expect("direct 4")
		time.Sleep(380 * time.Millisecond)
		c.expect(suspected, done)
		c.relay(1)
		c.expect(suspected, done)

		time.Sleep(200 * time.Millisecond)
		c.expect() // The late receipt is not a second answer.
		c.relay(1)
		c.expect("direct 4", done)
	})
}
