package delay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a kernel timer that one goroutine waits for, and any may set. See package nap for why.
type alarm struct {
	file  *os.File
	raw   syscall.RawConn
	ready func(fd uintptr) bool
}

// newAlarm takes the condition that wait waits for.
func newAlarm(ready func() bool) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timer"), ready: func(uintptr) bool { return ready() }}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the time at which the alarm rings. It does nothing once the alarm is closed.
func (a *alarm) set(after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // 0 would turn it off
	_ = a.raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &spec, nil) })
}

// wait tries the condition at once, and again whenever the alarm rings.
func (a *alarm) wait() error { return a.raw.Read(a.ready) }

func (a *alarm) setDeadline(t time.Time) error { return a.file.SetReadDeadline(t) }

func (a *alarm) close() { _ = a.file.Close() }

// diagRequest is a netlink header and an inet_diag_req_v2: see sock_diag(7).
type diagRequest struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	_                           [2]byte
	States                      uint32
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// diagInodeAt is where the answer, a netlink header and an inet_diag_msg, has the socket's inode.
const diagInodeAt = unix.NLMSG_HDRLEN + 68

// socketInode asks the kernel for the TCP socket with these IPv4 addresses. It gives 0 if that was closed.
// /proc/net/tcp tells the same, but only by listing every socket of the machine.
func socketInode(local, remote netip.AddrPort) (uint32, error) {
	const all = ^uint32(0)
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: all, Cookie: [2]uint32{all, all}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.SourcePort[:], local.Port())
	binary.BigEndian.PutUint16(request.DestinationPort[:], remote.Port())
	copy(request.Source[:], local.Addr().AsSlice())
	copy(request.Destination[:], remote.Addr().AsSlice())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	if err := binary.Write(kernel, binary.NativeEndian, request); err != nil {
		return 0, err
	}
	answer := make([]byte, 1024)
	if _, err := kernel.Read(answer); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(answer[4:]) != unix.NLMSG_ERROR {
		return binary.NativeEndian.Uint32(answer[diagInodeAt:]), nil
	}
	if errno := syscall.Errno(-int32(binary.NativeEndian.Uint32(answer[unix.NLMSG_HDRLEN:]))); !errors.Is(errno, unix.ENOENT) {
		return 0, os.NewSyscallError("sock_diag", errno)
	}
	return 0, nil
}

// holdsSocket is false for a process that has ended.
func holdsSocket(pid int, inode uint32) bool {
	dir, err := os.Open("/proc/" + strconv.Itoa(pid) + "/fd")
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	fd, want, target := int(dir.Fd()), fmt.Sprintf("socket:[%d]", inode), make([]byte, 32)
	for _, name := range names {
		if n, err := unix.Readlinkat(fd, name, target); err == nil && string(target[:n]) == want {
			return true
		}
	}
	return false
}

// cachedBytes is at least length if all of a range is in the page cache. Before Linux 6.5 nothing counts as cached.
func cachedBytes(fd uintptr, offset, length int64) int64 {
	var stat unix.Cachestat_t
	_ = unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0)
	page := int64(os.Getpagesize())
	return max(int64(stat.Cache)*page-offset%page, 0)
}

// Evict drops a file's clean pages from the page cache, and begins to write the others.
func Evict(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
