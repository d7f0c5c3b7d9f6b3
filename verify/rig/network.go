package rig

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// outside is the end of a connection that is no node.
const outside = -1

// network stands a proxy before each node, at the address that the node advertises. A cut holds
// bytes back, as TCP would, so they arrive late unless their connection is reset first.
type network struct {
	// pids has each node's process, by which the source of a connection is found.
	pids func() []int64

	mu        sync.Mutex
	cut       func(from, to int) bool
	healed    chan struct{}
	conns     map[net.Conn]bool
	listeners []net.Listener
}

// proxy returns the address by which a node that listens at target is reached.
func (n *network) proxy(node int, host, target string) (string, error) {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.carry(conn, node, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) carry(caller net.Conn, node int, target string) {
	defer caller.Close()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	n.mu.Lock()
	n.conns[caller] = true
	n.mu.Unlock()
	source := sync.OnceValue(func() int { return n.sourceOf(caller) })
	go func() {
		n.pump(caller, callee, func() (int, int) { return node, source() })
		caller.Close()
	}()
	n.pump(callee, caller, func() (int, int) { return source(), node })
	n.mu.Lock()
	delete(n.conns, caller)
	n.mu.Unlock()
}

func (n *network) pump(to io.Writer, from io.Reader, ends func() (from, to int)) {
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		for {
			n.mu.Lock()
			cut, healed := n.cut, n.healed
			n.mu.Unlock()
			if cut == nil || !cut(ends()) {
				break
			}
			<-healed
		}
		if _, failed := to.Write(buffer[:size]); failed != nil || err != nil {
			return
		}
	}
}

// unknown is the source of a connection whose other end is gone. It counts as a node that every cut cuts off.
const unknown = -2

// sourceOf asks the kernel which process has the other end of a connection.
func (n *network) sourceOf(conn net.Conn) int {
	socket := ""
	for range 3 { // the table may skip a line while it changes
		if socket = otherEnd(conn); socket != "" {
			break
		}
	}
	if socket == "" {
		return unknown
	}
	for node, pid := range n.pids() {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, file := range files {
			if link, _ := os.Readlink(file); link == socket {
				return node
			}
		}
	}
	if otherEnd(conn) != socket { // a node may have closed it meanwhile
		return unknown
	}
	return outside
}

func otherEnd(conn net.Conn) string {
	inProc := func(addr net.Addr) string {
		a := addr.(*net.TCPAddr)
		ip := a.IP.To4()
		return fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], a.Port)
	}
	table, _ := os.ReadFile("/proc/net/tcp")
	_, rest, _ := strings.Cut(string(table), inProc(conn.RemoteAddr())+" "+inProc(conn.LocalAddr()))
	line, _, _ := strings.Cut(rest, "\n")
	if fields := strings.Fields(line); len(fields) > 6 && fields[6] != "0" {
		return "socket:[" + fields[6] + "]"
	}
	return ""
}

// sever holds back what cut says, until heal.
func (n *network) sever(cut func(from, to int) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.healed = make(chan struct{})
	n.cut = func(from, to int) bool { return from != to && (from == unknown || to == unknown || cut(from, to)) }
}

// heal lets what was held back go on, or with reset loses it along with every connection.
func (n *network) heal(reset bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if reset {
		for conn := range n.conns {
			conn.Close()
		}
	}
	if n.cut != nil {
		n.cut = nil
		close(n.healed)
	}
}

func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.heal(true)
}
