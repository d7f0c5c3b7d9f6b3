//go:build linux

package rig

import (
	"io"
	"net"
	"sync"
	"time"
)

// An end of a connection is a node's place in the cluster, or one of these.
const (
	outside = -1
	// unknown is an end that has been closed. Every cut holds back what it sent.
	unknown = -2
)

// network stands a proxy before each node, at the address that the node advertises. A cut holds
// bytes back, as TCP would, so they arrive late unless their connection is reset first.
type network struct {
	sources sources
	// turn is held by whoever cuts and heals.
	turn sync.Mutex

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
	accepted := time.Now()
	source := sync.OnceValue(func() int { return n.sources.of(caller, accepted) })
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

// sever holds back what cut says, until heal. It is asked about each piece, so it can also delay one by taking its time.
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
