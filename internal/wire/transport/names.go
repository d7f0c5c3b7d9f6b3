package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// lookupTime lets a resolver go through its name servers, of which a dead one takes five seconds.
	lookupTime = 20 * time.Second
	// lookupPatience is how long a name has before the address that it last led to is tried as well.
	lookupPatience = 300 * time.Millisecond
)

// System is the machine's own network.
var System = Network((&net.Dialer{ControlContext: passOverSilent}).DialContext).RememberingNames()

// A name may lead to several nodes, and the kernel of a paused one still accepts sockets. So an address
// whose handshake has run out of time is passed over for silenceMemory, if the name has another.
const silenceMemory = time.Minute

type (
	// silenceKey has a place for the function that reports such a handshake.
	silenceKey struct{}
	// avoidKey has a function that tells which addresses to pass over.
	avoidKey struct{}
)

func passOverSilent(ctx context.Context, _, addr string, _ syscall.RawConn) error {
	if avoids, ok := ctx.Value(avoidKey{}).(func(string) bool); ok && avoids(addr) {
		return errors.New("it has lately not answered")
	}
	return nil
}

func (n Network) avoiding(ctx context.Context, network, name string, silent *sync.Map) (net.Conn, error) {
	var avoided sync.Map
	socket, err := n(context.WithValue(ctx, avoidKey{}, func(addr string) bool {
		since, isSilent := silent.Load(addr)
		if isSilent = isSilent && time.Since(since.(time.Time)) < silenceMemory; isSilent {
			avoided.Store(addr, nil)
		}
		return isSilent
	}), network, name)
	if err == nil {
		return socket, nil
	}
	again := false
	for addr := range avoided.Range {
		silent.Delete(addr)
		again = true
	}
	if again {
		return n(ctx, network, name)
	}
	return nil, err
}

// RememberingNames keeps names working while their lookups take longer than any caller waits. A dialing goes on after
// its caller has given up, and the address that it reaches serves the next callers whose lookups are slow.
func (n Network) RememberingNames() Network {
	var reached, silent sync.Map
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
			socket, err := n.avoiding(patient, network, addr, &silent)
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
			if report, ok := ctx.Value(silenceKey{}).(*func()); ok {
				*report = func() { silent.Store(socket.RemoteAddr().String(), time.Now()) }
			}
			return socket, nil
		case err := <-failure:
			return nil, err
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial " + addr, Err: ctx.Err()}
		}
	}
}
