package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTime lets a resolver go through its name servers, of which a dead one takes five seconds.
	lookupTime = 20 * time.Second
	// lookupPatience is how long a name has before the address that it last led to is tried as well.
	lookupPatience = 300 * time.Millisecond
)

// System is the machine's own network.
var System = Network(new(net.Dialer).DialContext).RememberingNames()

// RememberingNames keeps names working while their lookups take longer than any caller waits. A dialing goes on after
// its caller has given up, and the address that it reaches serves the next callers whose lookups are slow.
func (n Network) RememberingNames() Network {
	var reached sync.Map
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if _, err := netip.ParseAddrPort(addr); err == nil {
			return n(ctx, network, addr)
		}
		ctx, leave := context.WithCancel(ctx)
		defer leave()
		sockets, failure := make(chan net.Conn), make(chan error, 1)
		offer := func(socket net.Conn) {
			select {
			case sockets <- socket:
			case <-ctx.Done():
				_ = socket.Close()
			}
		}
		go func() {
			patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTime)
			defer cancel()
			socket, err := n(patient, network, addr)
			if err != nil {
				failure <- err
				return
			}
			reached.Store(addr, socket.RemoteAddr().String())
			offer(socket)
		}()
		defer time.AfterFunc(lookupPatience, func() {
			if last, ok := reached.Load(addr); ok {
				if socket, err := n(ctx, network, last.(string)); err == nil {
					offer(socket)
				}
			}
		}).Stop()
		select {
		case socket := <-sockets:
			return socket, nil
		case err := <-failure:
			return nil, err
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial " + addr, Err: ctx.Err()}
		}
	}
}
