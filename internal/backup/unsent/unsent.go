// Package unsent keeps a socket's writes in step with its link. The megabytes that would else drain to a slow peer look like silence.
package unsent

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxBytes = 64 << 10

// Limit has a write wait while more than a few bytes are unsent. It does not bound those in flight.
func Limit(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBytes) // Only slow links need it.
	})
}

// Watch looks at a socket now and then, and tells whenever the peer has acknowledged some of what was written. On a crowded link,
// even the few bytes that Limit allows take long. It ends with the context or the socket, or at once on a system that does not say.
func Watch(ctx context.Context, socket syscall.RawConn, every time.Duration, moved func()) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for before := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var queued int
		var err error
		if socket.Control(func(fd uintptr) { queued, err = unix.IoctlGetInt(int(fd), unix.TIOCOUTQ) }) != nil || err != nil {
			return
		}
		if queued < before {
			moved()
		}
		before = queued
	}
}
