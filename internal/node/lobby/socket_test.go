package lobby_test

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

// flood always has more to read, and its closing has yet to get a turn.
type flood struct{ net.Conn }

func (flood) Read(p []byte) (int, error) { return len(p), nil }
func (flood) Close() error               { return nil }

type floods struct{ net.Listener }

func (floods) Accept() (net.Conn, error) { return flood{}, nil }

// What it read from then on would be counted by nobody.
func TestAConnectionThatIsEvictedReadsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lobby.New(t.Context(), 100*mib, func(int) {})
		conn, _ := l.Listen(floods{}).Accept() // never fails
		buffer := make([]byte, 10*mib)
		if _, err := conn.Read(buffer); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		l.Enter(func() {}).Hold(100 * mib)
		if synctest.Wait(); l.Usage().Evicted == 0 {
			t.Fatalf("%+v", l.Usage())
		}
		if n, err := conn.Read(buffer); n > 0 || !errors.Is(err, net.ErrClosed) {
			t.Fatalf("it has read %d bytes more: %v", n, err)
		}
	})
}

// burst always has another connection, and those take a while to close.
type burst struct {
	net.Listener
	open atomic.Int64
}

func (b *burst) Accept() (net.Conn, error) {
	b.open.Add(1)
	return slowToClose{of: b}, nil
}

type slowToClose struct {
	net.Conn
	of *burst
}

func (c slowToClose) Close() error {
	time.Sleep(time.Millisecond)
	c.of.open.Add(-1)
	return nil
}

func TestABurstOfConnectionsIsNotAcceptedFasterThanOthersAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lobby.New(t.Context(), 4*mib, func(int) {})
		first := l.Enter(func() {})
		fit := l.Usage().Budget / l.Usage().Held
		first.Leave()

		var clients burst
		listener, most := l.Listen(&clients), int64(0)
		for range 10 * fit {
			_, _ = listener.Accept() // never fails
			most = max(most, clients.open.Load())
		}
		time.Sleep(time.Second)
		if most > fit+2 { // One has just come, and one is just being evicted.
			t.Fatalf("%d connections were open at once, and %d fit", most, fit)
		}
	})
}
