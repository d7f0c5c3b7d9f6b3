package transport_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

type socketTo struct {
	net.Conn
	addr net.Addr
}

func (s socketTo) RemoteAddr() net.Addr { return s.addr }
func (socketTo) Close() error           { return nil }

func TestANameIsReachedThoughEachLookupOutlastsItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, lookup = "db.test:1", 5 * time.Second
		home := make(chan net.Addr, 1)
		dial := transport.Network(func(ctx context.Context, _, addr string) (net.Conn, error) {
			now := <-home
			home <- now
			if addr != now.String() {
				time.Sleep(lookup)
			}
			if addr != name && addr != now.String() || ctx.Err() != nil {
				return nil, net.ErrClosed
			}
			return socketTo{addr: now}, nil
		}).RememberingNames()
		for _, port := range []int{1, 2} { // The name moves.
			at, began := &net.TCPAddr{IP: net.IPv6loopback, Port: port}, time.Now()
			home <- at
			for range 10 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				due := time.Since(began) > lookup
				if socket, err := dial(ctx, "tcp", name); due && (err != nil || socket.RemoteAddr() != at) {
					t.Fatalf("after %v, the name led to %v, %v", time.Since(began), socket, err)
				}
				cancel()
			}
			time.Sleep(time.Minute)
			<-home
		}
	})
}
