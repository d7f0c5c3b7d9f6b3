package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bareSocket makes its system calls without telling the Go scheduler. None of them blocks, but one
// that wakes a peer takes long enough for the scheduler to think so, and to move the caller's other
// work to a thread that it must wake first. It is for one reader and one writer at a time.
type bareSocket struct {
	net.Conn
	raw         syscall.RawConn
	read, write rawCall
	readOnce    func(fd uintptr)
	lowWater    int // as wakeAt has set it, or 0
}

// rawCall holds a call's arguments and results, so that making it allocates nothing.
type rawCall struct {
	buf   []byte
	n     int
	errno syscall.Errno
	// try reports false if the call should be made again when the socket is ready.
	try func(fd uintptr) bool
}

func bare(socket net.Conn) eagerSocket {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return plainSocket{socket}
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return plainSocket{socket}
	}
	s := &bareSocket{Conn: socket, raw: raw}
	s.read.try = func(fd uintptr) bool { return s.read.do(syscall.SYS_READ, fd) != syscall.EAGAIN }
	s.readOnce = func(fd uintptr) { s.read.try(fd) }
	s.write.try = func(fd uintptr) bool {
		_ = s.write.do(syscall.SYS_WRITE, fd) // tryWrite never waits, and needs only the count
		return true
	}
	return s
}

func (c *rawCall) do(trap, fd uintptr) syscall.Errno {
	for {
		n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buf))), uintptr(len(c.buf)))
		c.n, c.errno = max(int(n), 0), errno
		if errno != syscall.EINTR {
			return errno
		}
	}
}

func (s *bareSocket) Read(buf []byte) (int, error) {
	s.read.buf = buf
	return s.endRead(s.raw.Read(s.read.try))
}

func (s *bareSocket) tryRead(buf []byte) (int, error) {
	s.read.buf = buf
	return s.endRead(s.raw.Control(s.readOnce))
}

// wakeAt sets the low-water mark. A read that may not wait still takes whatever there is.
func (s *bareSocket) wakeAt(bytes int) error {
	if bytes == max(s.lowWater, 1) {
		return nil
	}
	var refusal error
	err := s.raw.Control(func(fd uintptr) {
		refusal = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
	})
	if err = cmp.Or(err, refusal); err == nil {
		s.lowWater = bytes
	}
	return err
}

func (s *bareSocket) endRead(err error) (int, error) {
	s.read.buf = nil
	switch {
	case err != nil:
		return 0, err
	case s.read.errno == syscall.EAGAIN:
		return 0, nil
	case s.read.errno != 0:
		return 0, os.NewSyscallError("read", s.read.errno)
	case s.read.n == 0:
		return 0, io.EOF
	}
	return s.read.n, nil
}

func (s *bareSocket) Write(buf []byte) (int, error) {
	n := s.tryWrite(buf)
	if n == len(buf) {
		return n, nil
	}
	rest, err := s.Conn.Write(buf[n:]) // It waits for room, or meets the error again.
	return n + rest, err
}

func (s *bareSocket) tryWrite(buf []byte) int {
	s.write.buf, s.write.n = buf, 0
	_ = s.raw.Write(s.write.try)
	s.write.buf = nil
	return s.write.n
}

func (s *bareSocket) path() (p Path) {
	_ = s.raw.Control(func(fd uintptr) { // A closed socket has no path.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = Path{time.Duration(info.Rtt) * time.Microsecond, time.Duration(info.Min_rtt) * time.Microsecond, info.Total_retrans}
		}
	})
	return p
}
