package transport

import (
	"crypto/tls"
	"net"
)

// eagerSocket can also write without the risk of waiting, which spares SendNow a goroutine.
type eagerSocket interface {
	net.Conn
	// tryWrite writes what the socket takes without waiting. A Write of the rest meets any error.
	tryWrite([]byte) int
}

// polledSocket can be read without the risk of waiting.
type polledSocket interface {
	// tryRead gives 0 and no error if nothing has arrived.
	tryRead([]byte) (int, error)
	// wakeAt sets how many bytes must have arrived before the kernel wakes a thread for them.
	wakeAt(bytes int) error
}

// pollable gives nil for a socket that is not.
func pollable(socket eagerSocket) polledSocket {
	if sealed, ok := socket.(*sealedSocket); ok && pollable(sealed.eagerSocket) == nil {
		return nil
	}
	polled, _ := socket.(polledSocket)
	return polled
}

// plainSocket is one that may always wait, as a pipe does.
type plainSocket struct{ net.Conn }

func (plainSocket) tryWrite([]byte) int { return 0 }

// eager wraps a socket in the fastest kind that suits it.
func eager(socket net.Conn) eagerSocket {
	if secured, ok := socket.(*tls.Conn); ok {
		if c, ok := secured.NetConn().(*carrier); ok {
			under := direct(unwrapped(c.Conn))
			c.in, c.keeping = under, true
			return &sealedSocket{eagerSocket: under, tls: secured, carrier: c}
		}
		return bare(socket)
	}
	return direct(unwrapped(socket))
}

// direct is bare, unless the socket has its own ways to write and read without waiting, as those of the lab's delayed network do.
func direct(socket net.Conn) eagerSocket {
	if s, ok := socket.(trier); ok {
		return ownSocket{s}
	}
	return bare(socket)
}

type trier interface {
	net.Conn
	TryWrite([]byte) int
	TryRead([]byte) (int, error)
}

type ownSocket struct{ trier }

func (s ownSocket) tryWrite(b []byte) int         { return s.TryWrite(b) }
func (s ownSocket) tryRead(b []byte) (int, error) { return s.TryRead(b) }
func (ownSocket) wakeAt(int) error                { return nil }

// Bare gives a TCP socket the cheap system calls that a Conn makes. It allows one reader and one writer at a time.
func Bare(socket net.Conn) net.Conn { return bare(socket) }

// unwrapped looks below a listener's wrapper, which only watches a connection until it is taken over.
func unwrapped(socket net.Conn) net.Conn {
	if wrapper, ok := socket.(interface{ NetConn() net.Conn }); ok {
		return wrapper.NetConn()
	}
	return socket
}
