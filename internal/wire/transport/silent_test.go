package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
)

type pipeTo struct {
	net.Conn
	addr string
}

func (p pipeTo) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(p.addr))
}

func TestEachAddressOfANameIsTriedThoughTheFirstAcceptsAndIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		numbers := []string{"127.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1"}
		var tried []string
		paused := Network(func(ctx context.Context, network, _ string) (_ net.Conn, err error) {
			for _, addr := range numbers {
				if err = passOverSilent(ctx, network, addr, nil); err == nil {
					near, _ := net.Pipe()
					tried = append(tried, addr)
					return pipeTo{near, addr}, nil
				}
			}
			return nil, err
		}).RememberingNames()
		for range 2 * len(numbers) {
			_, _ = paused.Dial(t.Context(), "db.test:1", "/", nil)
		}
		if !slices.Equal(tried, slices.Concat(numbers, numbers)) {
			t.Errorf("it has tried %v", tried)
		}
	})
}
