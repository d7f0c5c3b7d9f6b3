//go:build unix

package transport

import (
	"net"
	"syscall"
)

// eagerWriter returns a function that writes what socket takes at once, which
// is nothing unless it is a bare descriptor. The ordinary write that follows a
// short one will meet any error again. It is for one goroutine at a time.
func eagerWriter(socket net.Conn) func([]byte) int {
	never := func([]byte) int { return 0 }
	bare, ok := socket.(*net.TCPConn)
	if !ok {
		return never
	}
	raw, err := bare.SyscallConn()
	if err != nil {
		return never
	}
	var pending []byte
	var written int
	attempt := func(fd uintptr) bool {
		written, _ = syscall.Write(int(fd), pending)
		return true
	}
	return func(buf []byte) int {
		pending, written = buf, 0
		_ = raw.Write(attempt)
		pending = nil
		return max(written, 0)
	}
}
