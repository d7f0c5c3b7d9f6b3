package hosting

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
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

// startNarrowGroup has three replicas, with a narrowSocket at each end of their links. Each node has a pause of its own.
func startNarrowGroup(t *testing.T, pauses *[3]atomic.Int64) *group {
	return startGroupOver(t, 3, 0, func(g *group, from, to uint32) (*transport.Conn, error) {
		g.mu.Lock()
		peer := g.replicas[to-1]
		g.mu.Unlock()
		near, far := net.Pipe()
		go func() {
			request, err := http.ReadRequest(bufio.NewReader(far))
			if err != nil || peer.ServePeer(from, func() (*transport.Conn, error) {
				return transport.Accept(upgrading{socket: narrowSocket{far, &pauses[to-1]}}, request)
			}) != nil {
				far.Close()
			}
		}()
		network := func(context.Context, string, string) (net.Conn, error) {
			return narrowSocket{near, &pauses[from-1]}, nil
		}
		return transport.Network(network).Dial(t.Context(), "node", "/", nil)
	})
}

func (g *group) elections() int { return g.logged("became leader") }

func (g *group) logged(text string) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return strings.Count(g.log.String(), text)
}

// The clock is synctest's, so only the links and the replicas' own timers take time. The entry has 64 pieces.
// All links are narrow, so a second leader does no better than the first. That one must get the time that it needs.
func TestALargeEntryOnNarrowLinksDeposesASecondLeaderOnlyIfItIsHopeless(t *testing.T) {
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
				var pauses [3]atomic.Int64
				narrow := func(pause time.Duration) {
					for i := range pauses {
						pauses[i].Store(int64(pause))
					}
				}
				g := startNarrowGroup(t, &pauses)
				g.put(1, 1, nil)
				time.Sleep(time.Second) // A replica that has yet to prove its disk would not vote.
				first := g.leader()
				narrow(60 * time.Millisecond)
				g.put(1, 1<<20, nil)
				narrow(0)
				time.Sleep(time.Second)
				if g.leader() == first {
					t.Fatal("the first leader was kept, though another might have had better links")
				}

				g.put(1, 1, nil)
				time.Sleep(c.idle)
				before, began := g.elections(), time.Now()
				narrow(c.pause)
				g.put(1, 1<<20, nil)
				if took := time.Since(began); g.elections() > before != c.deposed || took < 3*time.Second || took >= 5*time.Second != c.deposed {
					t.Errorf("the write ended after %v and %d elections", took, g.elections()-before)
				}
				narrow(0)
				time.Sleep(time.Second)
			})
		})
	}
}

func TestALeaderWhoseOwnLinksAreNarrowIsDeposedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses [3]atomic.Int64
		g := startNarrowGroup(t, &pauses)
		g.put(1, 1, nil)
		time.Sleep(time.Second)
		before, pause := g.elections(), &pauses[slices.Index(g.replicas, g.leader())]
		deposed := g.logged("no longer leading")
		pause.Store(int64(120 * time.Millisecond)) // The entry takes over 7 s.
		var putting sync.WaitGroup
		putting.Go(func() { g.put(1, 1<<20, nil) })
		time.Sleep(2 * time.Second)
		if g.logged("no longer leading") == deposed {
			t.Error("it still leads after 2 s")
		}
		time.Sleep(3 * time.Second) // A few votes may be split.
		if g.elections() == before {
			t.Error("no other leads after 5 s")
		}
		pause.Store(0)
		putting.Wait()
		time.Sleep(time.Second)
	})
}

// No other leader could do without this one's links. They stay narrow throughout.
func TestALargeEntryOnNarrowLinksCommitsWhileANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses [3]atomic.Int64
		g := startNarrowGroup(t, &pauses)
		g.put(1, 1, nil)
		time.Sleep(time.Second)
		g.replicas[(slices.Index(g.replicas, g.leader())+1)%3].Close()
		for i := range pauses {
			pauses[i].Store(int64(60 * time.Millisecond))
		}
		for range 3 {
			before, began := g.elections(), time.Now()
			g.put(1, 1<<20, nil)
			if took := time.Since(began); g.elections() != before || took < 3*time.Second || took >= 5*time.Second {
				t.Errorf("the write ended after %v and %d elections", took, g.elections()-before)
				break
			}
		}
		for i := range pauses {
			pauses[i].Store(0)
		}
		time.Sleep(time.Second)
	})
}

// Each entry takes 0.8 s. Both followers' random time-outs are longer than that in about half of the groups, so the leader must step down.
func TestALeaderWhoseOwnLinksAreNarrowStepsDownThoughNoFollowerTimesOut(t *testing.T) {
	for range 8 {
		synctest.Test(t, func(t *testing.T) {
			var pauses [3]atomic.Int64
			g := startNarrowGroup(t, &pauses)
			g.put(1, 1, nil)
			time.Sleep(time.Second)
			deposed, pause := g.logged("no longer leading"), &pauses[slices.Index(g.replicas, g.leader())]
			pause.Store(int64(62 * time.Millisecond))
			for i := 0; i < 20 && g.logged("no longer leading") == deposed; i++ {
				g.put(1, 216<<10, nil)
			}
			if g.logged("no longer leading") == deposed {
				t.Error("it still leads after 20 entries")
			}
			pause.Store(0)
			time.Sleep(time.Second)
		})
	}
}
