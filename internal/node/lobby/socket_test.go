package lobby_test

import (
	"errors"
	"net"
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
