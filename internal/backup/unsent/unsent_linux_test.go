package unsent

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

func TestBytesThatDrainFromASocketCountAsMoving(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	defer conn.Close()
	peer, err := listener.Accept()
	check(err)
	defer peer.Close()
	socket, err := conn.SyscallConn()
	check(err)
	ctx, moved := context.WithCancel(t.Context())
	defer moved()
	go Watch(ctx, socket, time.Millisecond, moved)
	for round := 0; ctx.Err() == nil; round++ { // Each fills the socket and lets it drain, since Watch may not have looked in time.
		if round == 300 {
			t.Fatal("nothing is said to have moved")
		}
		check(conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond)))
		written, _ := conn.Write(make([]byte, 32<<20))
		_, err := io.CopyN(io.Discard, peer, int64(written))
		check(err)
	}
}
