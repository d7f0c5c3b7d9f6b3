package nodetest

import (
	"net"
	"sync"
)

// port keeps listening while its node is down, so that no other test can take the address, and
// hangs up on whoever calls meanwhile.
type port struct {
	net.Listener
	mu   sync.Mutex
	loan *loan
}

func hold(listener net.Listener) *port {
	p := &port{Listener: listener}
	p.lend().Close()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			p.mu.Lock()
			loan := p.loan
			p.mu.Unlock()
			select {
			case loan.conns <- conn:
			case <-loan.closed:
				conn.Close()
			}
		}
	}()
	return p
}

func (p *port) lend() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loan = &loan{addr: p.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	return p.loan
}

// loan is a port as one life of its node sees it.
type loan struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *loan) Addr() net.Addr { return l.addr }

func (l *loan) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *loan) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}
