package member

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// dropLongerThan has the kernel drop a socket's incoming packets from some length on.
func dropLongerThan(t *testing.T, socket net.Conn, bytes uint32) {
	t.Helper()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		})
	}
	if err != nil {
		t.Error(err)
	}
}

// A leader hands over only if it has measured the loss.
func TestAStarvedNodeSeesThatItsLinksAreLossy(t *testing.T) {
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	peer.Config.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		dropLongerThan(t, socket, 1000)
		return ctx
	}
	peer.Start()
	defer peer.Close()
	m, client := measured{new(Member)}, peer.Client()
	m.layout.Store(&api.Layout{Nodes: []*api.Node{{Id: 2, Addr: peer.Listener.Addr().String()}}})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var rivals sync.WaitGroup
	defer rivals.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 4 {
		rivals.Go(func() {
			for ctx.Err() == nil {
				_ = time.Now()
			}
		})
	}
	// On a crowded machine, a measurement may be over before its first ping has left. Any other must see the loss.
	for {
		if _, err := m.pingWith(ctx, client, 2, nil); err != nil {
			t.Fatal(err)
		}
		watched, wasResent := watchResends(ctx)
		if mean := m.meanResend(watched, client, 2, 0); mean >= resendTime {
			return
		} else if wasResent() {
			t.Fatalf("a ping has waited for a lost packet, and the node has measured %v", mean)
		}
	}
}

// watchResends tells whether the kernel has sent a packet of the context's first request again, before a measurement could be over.
func watchResends(ctx context.Context) (watched context.Context, wasResent func() bool) {
	var first sync.Once
	var seen atomic.Bool
	began := time.Now()
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		first.Do(func() {
			before := transport.PathOf(got.Conn).Resent
			time.AfterFunc(lossTime/2, func() {
				seen.Store(transport.PathOf(got.Conn).Resent > before && time.Since(began) < lossTime)
			})
		})
	}}), seen.Load
}
