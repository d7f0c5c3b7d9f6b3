package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// sourceOf finds out which of some processes has the other end of a connection on this machine.
func sourceOf(conn net.Conn, pids []int64) int {
	socket := otherEnd(conn)
	if socket == 0 {
		return unknown
	}
	for node, pid := range pids {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is sound
		for _, file := range files {
			if link, _ := os.Readlink(file); link == fmt.Sprintf("socket:[%d]", socket) {
				return node
			}
		}
	}
	if otherEnd(conn) != socket { // a node may have closed it meanwhile
		return unknown
	}
	return outside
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
