package s3

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestASocketThatDrainsGetsMoreTime(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	transport, _ := plainTransport(time.Second, "")
	conn, err := transport.DialContext(t.Context(), "tcp", server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	peer, err := server.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	plain := conn.(watchedConn).Conn // Its own writes renew no deadline.
	for range 20 {                   // The socket may not have been looked at in time.
		err := plain.SetDeadline(time.Now().Add(300 * time.Millisecond))
		written, _ := plain.Write(make([]byte, 32<<20))
		if _, unread := io.CopyN(io.Discard, peer, int64(written)); errors.Join(err, unread) != nil {
			t.Fatal(err, unread)
		}
		time.Sleep(200 * time.Millisecond)
		if _, err := plain.Write([]byte{0}); err == nil {
			return
		}
	}
	t.Error("the connection has timed out, though its bytes have moved")
}
