package delay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// connect returns both ends of a new connection to a node.
func connect(t testing.TB, node Host, dial func(addr string) (net.Conn, error)) (dialed, accepted net.Conn) {
	listener := node.Listen(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	dialed = must(dial(listener.Addr().String()))
	accepted = must(listener.Accept())
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func plainly(addr string) (net.Conn, error) { return net.Dial("tcp", addr) }

// asClient makes this process a client of a node, in the node's zone.
func asClient(t testing.TB, network Network) Host {
	node := Host{Network: network, Clients: Clients(t.TempDir())}
	must(0, node.Clients.Add(os.Getpid(), 0))
	return node
}

func TestTheDelayFollowsFromWhoIsAtTheOtherEnd(t *testing.T) {
	node := Host{Network: Network{RoundTrip: 10, ZoneRoundTrip: 200}, Zone: 1, Clients: Clients(t.TempDir())}
	expect := func(who string, dial func(string) (net.Conn, error), want time.Duration) {
		t.Helper()
		_, accepted := connect(t, node, dial)
		var got time.Duration
		if delayed, ok := accepted.(eagerSender); ok {
			got = 2 * delayed.delay(1)
		}
		if got != want {
			t.Errorf("%s has a round trip of %v, want %v", who, got, want)
		}
	}
	nodeIn := func(zone int) func(string) (net.Conn, error) {
		return func(addr string) (net.Conn, error) {
			return Host{Network: node.Network, Zone: zone}.Dial(t.Context(), "tcp", addr)
		}
	}
	expect("a node in the zone", nodeIn(1), 10)
	expect("a node in another zone", nodeIn(2), 210)
	must(0, node.Clients.Add(os.Getppid(), 2))
	expect("a process that is no client", plainly, 0)
	must(0, node.Clients.Add(os.Getpid(), 1))
	expect("a client in the zone", plainly, 10)
	must(0, node.Clients.Add(os.Getpid(), 3))
	expect("a client in another zone", plainly, 210)
}

func TestNothingIsInThePathOfAConnectionWithoutDelay(t *testing.T) {
	for _, network := range []Network{{}, {ZoneRoundTrip: time.Second}} {
		_, accepted := connect(t, asClient(t, network), plainly)
		if _, plain := accepted.(*net.TCPConn); !plain {
			t.Errorf("with %+v, the connection is a %T", network, accepted)
		}
	}
}

func TestNothingArrivesEarly(t *testing.T) {
	const oneWay = 5 * time.Millisecond
	dialed, accepted := connect(t, asClient(t, Network{RoundTrip: 2 * oneWay}), plainly)
	for range 5 {
		for _, ends := range [][2]net.Conn{{dialed, accepted}, {accepted, dialed}} {
			sent := time.Now()
			must(ends[0].Write([]byte("x")))
			must(ends[1].Read(make([]byte, 1)))
			if took := time.Since(sent); took < oneWay-maxLateness {
				t.Fatalf("a byte arrived after %v", took)
			}
		}
	}
}

func TestMoreThanAWindowPassesBothWaysAndOutlivesClose(t *testing.T) {
	dialed, accepted := connect(t, asClient(t, Network{RoundTrip: 4 * time.Millisecond}), plainly)
	sent := make([]byte, 5*windowBytes)
	must(rand.Read(sent))
	go func() {
		must(dialed.Write(sent))
		must(0, dialed.(*net.TCPConn).CloseWrite())
	}()
	go func() {
		must(io.Copy(accepted, accepted))
		must(0, accepted.Close())
	}()
	if got := must(io.ReadAll(dialed)); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes were sent, and the %d that came back differ", len(sent), len(got))
	}
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	dialed, accepted := connect(t, asClient(t, Network{RoundTrip: time.Hour}), plainly)
	must(dialed.Write([]byte("x")))
	must(0, accepted.SetDeadline(time.Now().Add(10*time.Millisecond)))
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read: got %v, want the deadline's error", err)
	}
	if n, err := accepted.Write(make([]byte, 2*windowBytes)); n != windowBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write: got %d bytes and %v, want a window and the deadline's error", n, err)
	}

	must(0, accepted.SetDeadline(time.Time{}))
	ended := make(chan error)
	for _, call := range []func([]byte) (int, error){accepted.Read, accepted.Write} {
		go func() {
			_, err := call(make([]byte, 1))
			ended <- err
		}()
	}
	must(0, accepted.Close())
	for range 2 {
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("after Close: got %v", err)
		}
	}
}

func TestAWriteWithoutDelayDoesNotOvertake(t *testing.T) {
	dialed, accepted := connect(t, Host{}, plainly)
	var delay atomic.Int64
	delayed := Writes(dialed, func(int) time.Duration { return time.Duration(delay.Swap(0)) })
	must(delayed.Write([]byte("a")))
	delay.Store(int64(20 * time.Millisecond))
	must(delayed.Write([]byte("b")))
	must(delayed.Write([]byte("c")))
	must(0, delayed.Close())
	if got := string(must(io.ReadAll(accepted))); got != "abc" {
		t.Errorf("the peer received %q", got)
	}
}

// BenchmarkRoundTrip shows how exact the delay is: compare what it reports with the round trip in its name.
func BenchmarkRoundTrip(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			dialed, accepted := connect(b, asClient(b, Network{RoundTrip: roundTrip}), plainly)
			go func() { _, _ = io.Copy(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted}) }()
			var took []time.Duration
			for message := make([]byte, 200); b.Loop(); {
				sent := time.Now()
				must(dialed.Write(message))
				must(io.ReadFull(dialed, message))
				took = append(took, time.Since(sent))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkSync should take 1 ms.
func BenchmarkSync(b *testing.B) {
	file := must(Network{Sync: time.Millisecond}.FS(vfs.NewMem()).Create("log", logCategory))
	for b.Loop() {
		must(0, file.SyncData())
	}
}

func BenchmarkThroughput(b *testing.B) {
	dialed, accepted := connect(b, asClient(b, Network{RoundTrip: 2 * time.Millisecond}), plainly)
	go func() { _, _ = io.Copy(accepted, accepted) }()
	go func() { _, _ = io.Copy(io.Discard, dialed) }()
	chunk := make([]byte, chunkBytes)
	b.SetBytes(chunkBytes)
	for b.Loop() {
		must(dialed.Write(chunk))
	}
}
