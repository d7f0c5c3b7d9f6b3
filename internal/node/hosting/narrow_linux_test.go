package hosting

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/transport"
)

// narrowSocket sends each 16 KiB of a large write after a pause.
type narrowSocket struct {
	net.Conn
	pause *atomic.Int64
}

func (s narrowSocket) Write(data []byte) (written int, err error) {
	const piece = 16 << 10
	for n := 0; err == nil && written < len(data); written += n {
		if len(data) >= piece {
			time.Sleep(time.Duration(s.pause.Load()))
		}
		n, err = s.Conn.Write(data[written:min(written+piece, len(data))])
	}
	return written, err
}

// upgrading lets transport.Accept have a socket.
type upgrading struct {
	http.ResponseWriter
	socket net.Conn
}

func (u upgrading) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return u.socket, bufio.NewReadWriter(bufio.NewReader(u.socket), nil), nil
}

// startNarrowGroup has three replicas, with a narrowSocket at each end of their links.
func startNarrowGroup(t *testing.T, pause *atomic.Int64) *group {
	return startGroupOver(t, 3, 0, func(g *group, from, to uint32) (*transport.Conn, error) {
		g.mu.Lock()
		peer := g.replicas[to-1]
		g.mu.Unlock()
		near, far := net.Pipe()
		go func() {
			request, err := http.ReadRequest(bufio.NewReader(far))
			if err != nil || peer.ServePeer(from, func() (*transport.Conn, error) {
				return transport.Accept(upgrading{socket: narrowSocket{far, pause}}, request)
			}) != nil {
				far.Close()
			}
		}()
		network := func(context.Context, string, string) (net.Conn, error) { return narrowSocket{near, pause}, nil }
		return transport.Network(network).Dial(t.Context(), "node", "/", nil)
	})
}

func (g *group) elections() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return strings.Count(g.log.String(), "became leader")
}

// The clock is synctest's, so only the links and the replicas' own timers take time. The entry has 64 pieces.
func TestALargeEntryOnNarrowLinksDeposesItsLeaderOnlyIfItIsHopeless(t *testing.T) {
	for name, c := range map[string]struct {
		idle, pause time.Duration
		deposed     bool
	}{
		"in 4 s":               {300 * time.Millisecond, 60 * time.Millisecond, false},
		"in 4 s, after a rest": {3500 * time.Millisecond, 60 * time.Millisecond, false},
		"in 26 s":              {300 * time.Millisecond, 400 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pause atomic.Int64
				g := startNarrowGroup(t, &pause)
				g.put(1, 1, nil)
				time.Sleep(c.idle) // A replica that has yet to prove its disk would not vote.
				before, began := g.elections(), time.Now()
				pause.Store(int64(c.pause))
				g.put(1, 1<<20, nil)
				if took := time.Since(began); g.elections() > before != c.deposed || took < 3*time.Second || took >= 5*time.Second != c.deposed {
					t.Errorf("the write ended after %v and %d elections", took, g.elections()-before)
				}
				pause.Store(0)
				time.Sleep(time.Second)
			})
		})
	}
}
