package lobby

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// What net/http has read, and no handler has seen, is in its buffers: the headers of a request that has not
	// ended, or the frames that HTTP/2 takes in ahead. The first freeBytes are part of the connection's cost.
	freeBytes = 4 << 10
	// headerCopies allows for a buffer that grows by copying.
	headerCopies = 3
)

// Listen makes each of a listener's connections a guest. It must lie below TLS, and its server needs Watch.
func (l *Lobby) Listen(inner net.Listener) net.Listener {
	return &listener{Listener: inner, lobby: l, closed: make(chan struct{}, 1)}
}

type listener struct {
	net.Listener
	lobby *Lobby
	// closing counts the evicted connections that still have their file descriptors, and closed tells that one has given its up.
	closing atomic.Int64
	closed  chan struct{}
}

// Accept first waits for room. A burst could otherwise outrun the evictions, and take the descriptors that the disk needs.
// It is for one caller at a time.
func (l *listener) Accept() (net.Conn, error) {
	l.lobby.awaitBudget()
	for l.closing.Load() > 0 {
		<-l.closed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn}
	s.guest = l.lobby.Enter(func() {
		s.evicted.Store(true)
		l.closing.Add(1)
		go l.closeEvicted(conn)
	})
	return s, nil
}

func (l *listener) closeEvicted(conn net.Conn) {
	_ = conn.Close() // Its descriptor is free either way.
	l.closing.Add(-1)
	select {
	case l.closed <- struct{}{}:
	default:
	}
}

// socket counts what the HTTP server has read for as long as no handler has taken it.
type socket struct {
	net.Conn
	guest *Guest
	// evicted ends its reads. Nothing counts those any more, and under a flood it may be long until it is closed.
	evicted atomic.Bool
	// read counts the bytes that the server has got, and digested those after which it has come back for more.
	read, digested atomic.Uint64

	mu sync.Mutex
	// unseen is what was read since a handler last did anything, and held is the memory that was reserved for it.
	unseen, held int
	// calls counts its HTTP/2 requests that are among its pooledCalls, and waits those among its maxWaits.
	calls, waits int
	left         bool
}

// socketOf looks below TLS.
func socketOf(conn net.Conn) *socket {
	for {
		if s, ok := conn.(*socket); ok {
			return s
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// NetConn lets whoever takes the connection over do without the counting.
func (s *socket) NetConn() net.Conn { return s.Conn }

// CloseWrite is used by net/http, so that a refusal is not lost when the rest of its request is left unread.
func (s *socket) CloseWrite() error {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// Read gives the server nothing more to keep while the lobby is over its budget.
func (s *socket) Read(p []byte) (int, error) {
	if s.evicted.Load() {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
	}
	s.digested.Store(s.read.Load())
	n, err := s.Conn.Read(p)
	s.read.Add(uint64(n))
	s.mu.Lock()
	s.unseen += n
	lacking := min(headerCopies*(s.unseen-freeBytes), windowBytes) - s.held
	if lacking <= 0 || s.left {
		s.mu.Unlock()
		return n, err
	}
	s.mu.Unlock()
	// It does not wait for room in the pool, which would hold up all the requests of an HTTP/2 connection.
	s.guest.lobby.awaitBudget()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.guest.Hold(lacking)
	s.held += lacking
	return n, err
}

// seen is called when a handler begins, reads or writes.
func (s *socket) seen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held > 0 {
		s.guest.Release(s.held)
	}
	s.unseen, s.held = 0, 0
}

// leave is for a connection that is closed, or has been taken over by a handler.
func (s *socket) leave() {
	s.mu.Lock()
	s.left = true
	s.mu.Unlock()
	s.guest.Leave()
}
