package transport

import "time"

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
	if measured, ok := socket.(measuredSocket); ok {
		return measured.path()
	}
	return Path{}
}
