package transport

import (
	"crypto/tls"
	"net"
	"time"
)

// Path is what the kernel knows of the network under a connection. It times packets itself, so busy processes do not move these figures.
type Path struct {
	// RoundTrip is the recent one, and BestRoundTrip that with empty queues.
	RoundTrip, BestRoundTrip time.Duration
	// Resent counts the packets that have been sent again.
	Resent uint32
}

// measuredSocket is one whose kernel tells.
type measuredSocket interface{ path() Path }

// Path is zero where the kernel does not tell.
func (c *Conn) Path() Path {
	socket := c.socket
	if sealed, ok := socket.(*sealedSocket); ok {
		socket = sealed.eagerSocket
	}
	return pathOf(socket)
}

// PathOf is Conn.Path for what a Network has dialed.
func PathOf(socket net.Conn) Path {
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn()
	}
	if carried, ok := socket.(*carrier); ok {
		socket = carried.Conn
	}
	return pathOf(bare(socket))
}

func pathOf(socket eagerSocket) Path {
	if measured, ok := socket.(measuredSocket); ok {
		return measured.path()
	}
	return Path{}
}
