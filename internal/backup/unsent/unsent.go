// Package unsent keeps a socket's writes in step with its link. The megabytes that would else drain to a slow peer look like silence.
package unsent

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const maxBytes = 64 << 10

// Limit has a write wait while more than a few bytes are unsent. It does not bound those in flight.
func Limit(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBytes) // Only slow links need it.
	})
}
