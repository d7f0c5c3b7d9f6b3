//go:build linux

package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// sources finds out which node has the other end of a connection on this machine.
type sources struct {
	// pids has each node's process.
	pids func() []int64

	// A cut asks about hundreds of connections at once, so they share one look at the nodes' files.
	mu     sync.Mutex
	looked time.Time
	owners map[string]int
}

func (s *sources) of(conn net.Conn, accepted time.Time) int {
	socket := otherEnd(conn)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.looked.After(accepted) {
		s.look()
	}
	if node, ok := s.owners[fmt.Sprintf("socket:[%d]", socket)]; ok {
		return node
	} else if socket == 0 || otherEnd(conn) != socket { // a node may have closed it before the look
		return unknown
	}
	return outside
}

func (s *sources) look() {
	s.looked, s.owners = time.Now(), map[string]int{}
	for node, pid := range s.pids() {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is sound
		for _, file := range files {
			if link, err := os.Readlink(file); err == nil {
				s.owners[link] = node
			}
		}
	}
}

// The request and the answer of sock_diag(7). Reading /proc/net/tcp instead takes a core or two.
type (
	socketID struct {
		localPort, remotePort [2]byte
		localIP, remoteIP     [16]byte
		_                     uint32
		cookie                uint64
	}
	socketQuery struct {
		header           unix.NlMsghdr
		family, protocol uint8
		_                uint16
		states           uint32
		id               socketID
	}
)

// inodeAt is where the answer has the socket's inode.
const inodeAt = unix.SizeofNlMsghdr + 68

// otherEnd is the inode of the socket at the other end, or 0 if no process has that any more.
func otherEnd(conn net.Conn) uint32 {
	query := socketQuery{family: unix.AF_INET, protocol: unix.IPPROTO_TCP, states: ^uint32(0), id: socketID{cookie: ^uint64(0)}}
	query.header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	theirs, ours := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	binary.BigEndian.PutUint16(query.id.localPort[:], uint16(theirs.Port))
	binary.BigEndian.PutUint16(query.id.remotePort[:], uint16(ours.Port))
	copy(query.id.localIP[:], theirs.IP.To4())
	copy(query.id.remoteIP[:], ours.IP.To4())

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(kernel)
	message, _ := binary.Append(nil, binary.NativeEndian, query) // it has a fixed size
	if _, err := unix.Write(kernel, message); err != nil {
		return 0
	}
	answer := make([]byte, 1024)
	if _, err := unix.Read(kernel, answer); err != nil || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(answer[inodeAt:])
}
