package transport

import (
	"crypto/tls"
	"errors"
	"os"
)

// sealedSocket gives a TLS connection the ways of a bare one. Left to itself, TLS makes a system call
// for each 16 KiB, returns no more than that from a read, and cannot write without the risk of waiting,
// which would cost every SendNow a goroutine. It is for one reader and one writer at a time.
type sealedSocket struct {
	eagerSocket // under the encryption
	tls         *tls.Conn
	carrier     *carrier

	sealed *[]byte // the records that are on their way to the socket, or nil
	plain  int     // how many of the writer's bytes they hold
	sent   int     // how much of them has left
}

// Read waits for one record, and adds those that came with it.
func (s *sealedSocket) Read(buf []byte) (int, error) {
	n, err := s.tls.Read(buf)
	s.carrier.noWait = true
	for more := n; err == nil && more > 0 && n < len(buf); n += more {
		more, _ = s.tls.Read(buf[n:]) // TLS remembers a real error, for the next read
	}
	s.carrier.noWait = false
	return n, err
}

func (s *sealedSocket) tryRead(buf []byte) (n int, err error) {
	s.carrier.polled = pollable(s.eagerSocket)
	for more := 0; err == nil && n < len(buf); n += more {
		more, err = s.tls.Read(buf[n:])
	}
	s.carrier.polled, s.carrier.noWait = nil, false
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return n, err
}

func (s *sealedSocket) wakeAt(bytes int) error { return pollable(s.eagerSocket).wakeAt(bytes) }

func (s *sealedSocket) Write(buf []byte) (n int, err error) {
	for n < len(buf) {
		if err := s.seal(buf[n:]); err != nil {
			return n, err
		}
		if _, err := s.eagerSocket.Write((*s.sealed)[s.sent:]); err != nil {
			return n, err
		}
		n += s.release()
	}
	return n, nil
}

func (s *sealedSocket) tryWrite(buf []byte) (n int) {
	for n < len(buf) && s.seal(buf[n:]) == nil {
		s.sent = s.eagerSocket.tryWrite(*s.sealed)
		if s.sent < len(*s.sealed) {
			break
		}
		n += s.release()
	}
	return n
}

// seal encrypts the start of buf, unless a tryWrite has done so already.
func (s *sealedSocket) seal(buf []byte) (err error) {
	if s.sealed != nil {
		return nil
	}
	if s.plain, err = s.tls.Write(buf[:min(len(buf), sealBytes)]); err != nil {
		return err
	}
	s.carrier.mu.Lock()
	defer s.carrier.mu.Unlock()
	s.sealed, s.sent = s.carrier.kept, 0
	s.carrier.kept = nil
	return nil
}

// release ends the writing of sealed, and returns how many plain bytes that was.
func (s *sealedSocket) release() int {
	*s.sealed = (*s.sealed)[:0]
	recordBuffers.Put(s.sealed)
	s.sealed = nil
	return s.plain
}
