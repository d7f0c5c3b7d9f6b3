package lobby

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// arrivals asks the kernel how many bytes a connection has received, and whether its peer has closed it. It gives zeros if it cannot.
func arrivals(conn net.Conn) (received uint64, closed bool) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return 0, false
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // If this end is closed, the request's context ends.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				received, closed = info.Bytes_received, info.State != unix.BPF_TCP_ESTABLISHED
			}
		})
	}
	return received, closed
}
