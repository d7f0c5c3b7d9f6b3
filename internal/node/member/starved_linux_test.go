package member

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelson.dev/keelson/api"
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
	// On a crowded machine, a measurement may be over before its first ping has left.
	for range 5 {
		if _, err := m.pingWith(ctx, client, 2, nil); err != nil {
			t.Fatal(err)
		}
		if m.meanResend(ctx, client, 2, 0) >= resendTime {
			return
		}
	}
	t.Error("every ping has waited for a lost packet, and the node has measured no loss")
}
