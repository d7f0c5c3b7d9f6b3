package delay

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// lingerTime is how long a closed connection goes on trying to deliver what was written to it.
const lingerTime = 10 * time.Second

// receiver delays what a connection reads. A goroutine reads the socket ahead, to learn when bytes arrive.
type receiver struct {
	net.Conn
	line *line
}

// delayReads counts the delay of bytes that arrive before the time opens from that time.
func delayReads(conn net.Conn, delay time.Duration, opens time.Time) (net.Conn, error) {
	l, err := newLine()
	if err != nil {
		return nil, err
	}
	go func() {
		for buf := make([]byte, chunkBytes); ; {
			n, err := conn.Read(buf)
			_, stopped := l.put(buf[:n], delay+max(time.Until(opens), 0))
			if err != nil {
				l.end(err, delay)
			}
			if err != nil || stopped != nil {
				return
			}
		}
	}()
	return receiver{conn, l}, nil
}

func (r receiver) Read(b []byte) (int, error) { return r.line.take(b) }

func (r receiver) SetReadDeadline(t time.Time) error { return r.line.alarm.setDeadline(t) }

func (r receiver) SetDeadline(t time.Time) error {
	return errors.Join(r.SetReadDeadline(t), r.SetWriteDeadline(t))
}

func (r receiver) Close() error {
	r.line.close(net.ErrClosed)
	return r.Conn.Close()
}

// Writes delays what is written to a connection. The function is asked for each write, with its size. A write
// also waits for those before it, as in TCP. While there is no delay, writes go straight to the socket.
func Writes(conn net.Conn, delay func(bytes int) time.Duration) net.Conn {
	return newSender(conn, delay)
}

type sender struct {
	net.Conn
	delay  func(bytes int) time.Duration
	unsent atomic.Int64 // bytes that are in the line, or on their way from it to the socket
	closed atomic.Bool

	mu       sync.Mutex
	line     *line // nil until a write is delayed
	failed   bool  // the line has no goroutine any more
	deadline time.Time
}

func newSender(conn net.Conn, delay func(int) time.Duration) *sender {
	return &sender{Conn: conn, delay: delay}
}

func (s *sender) Write(b []byte) (int, error) {
	delay := s.delay(len(b))
	if delay == 0 && s.unsent.Load() == 0 {
		return s.Conn.Write(b)
	}
	l, err := s.openLine()
	if err != nil {
		return 0, err
	}
	n, err := l.put(b, delay)
	s.unsent.Add(int64(n))
	return n, err
}

func (s *sender) openLine() (*line, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Load() {
		return nil, net.ErrClosed
	}
	if s.line == nil {
		l, err := newLine()
		if err != nil {
			return nil, err
		}
		s.line, l.putDeadline = l, s.deadline
		go s.deliver(l)
	}
	return s.line, nil
}

// deliver moves bytes from the line to the socket as they come due.
func (s *sender) deliver(l *line) {
	var err error
	for buf := make([]byte, chunkBytes); err == nil; {
		var n int
		if n, err = l.take(buf); err == nil {
			err = s.send(buf[:n])
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.close(err)
	// After a failed write, the socket stays open until Close, since the peer's last bytes may be unread.
	s.failed = true
	if s.closed.Load() {
		_ = s.Conn.Close()
	}
}

// send ignores the write deadline: these bytes were accepted in time, and count as being on the wire.
func (s *sender) send(b []byte) error {
	for {
		n, err := s.Conn.Write(b)
		s.unsent.Add(int64(-n))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		b = b[n:]
		_ = s.Conn.SetWriteDeadline(time.Time{}) // a broken socket fails the next write
	}
}

func (s *sender) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if s.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (s *sender) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deadline = t; s.line != nil {
		s.line.setPutDeadline(t)
	}
	return s.Conn.SetWriteDeadline(t)
}

func (s *sender) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// Close ends reads and writes at once. The socket is closed when what was written has been delivered.
func (s *sender) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	if s.line == nil || s.failed {
		return s.Conn.Close()
	}
	s.line.end(net.ErrClosed, s.delay(0))
	time.AfterFunc(lingerTime, func() { _ = s.Conn.Close() })
	return s.SetReadDeadline(time.Now())
}

// eagerSender is a sender that always has a delay. Its TryWrite and TryRead let package transport use it
// without waiting, as it does a real socket. It lies over a receiver.
type eagerSender struct{ *sender }

func (s eagerSender) TryRead(b []byte) (int, error) {
	if s.closed.Load() {
		return 0, net.ErrClosed
	}
	return s.Conn.(receiver).line.takeDue(b)
}

func (s eagerSender) TryWrite(b []byte) int {
	l, err := s.openLine()
	if err != nil {
		return 0
	}
	n, _ := l.tryPut(b, s.delay(len(b))) // a Write of the rest meets the error
	s.unsent.Add(int64(n))
	return n
}
