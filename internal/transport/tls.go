package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
)

const (
	// maxHandshakeBytes bounds what a stranger can make a listener hold. TLS itself allows ten times that.
	maxHandshakeBytes = 32 << 10
	// sealBytes is how much of a batch is encrypted for one system call.
	sealBytes = 128 << 10
	// maxSealedBytes leaves room for the records' headers, and for what TLS answers by itself.
	maxSealedBytes = sealBytes + 16<<10
)

// TLS is the network with a handshake on each socket. config is asked anew for each, and given the host.
func (n Network) TLS(config func(host string) *tls.Config) Network {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		socket, err := n(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(addr) // it has been dialed
		secured := tls.Client(&carrier{Conn: socket, in: socket}, config(host))
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = socket.Close()
			return nil, &net.OpError{Op: "dial", Net: "tls", Addr: socket.RemoteAddr(), Err: err}
		}
		return secured, nil
	}
}

// ListenTLS leaves each handshake to the connection's first use. config must make a new Config each time.
func ListenTLS(inner net.Listener, config func() *tls.Config) net.Listener {
	return tlsListener{inner, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := config()
		own.VerifyConnection = func(tls.ConnectionState) error {
			hello.Conn.(*carrier).rationed = false
			return nil
		}
		return own, nil
	}}}
}

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(&carrier{Conn: socket, in: socket, rationed: true}, l.config), nil
}

// carrier lies between TLS and the socket. Once a sealedSocket has taken it over, it keeps the
// records that TLS writes, and sends nothing by itself.
type carrier struct {
	net.Conn
	in       io.Reader // the socket, bare once it is taken over
	rationed bool      // the handshake is under way
	received int       // by the handshake
	dry      bool      // reads fail at once, as if their deadline had passed

	// mu is needed because TLS may also write as it reads, to answer a change of keys.
	mu      sync.Mutex
	keeping bool
	kept    *[]byte // from records, or nil
}

var records = sync.Pool{New: func() any { return new([]byte) }}

func (c *carrier) Read(buf []byte) (int, error) {
	if c.dry {
		return 0, os.ErrDeadlineExceeded
	}
	n, err := c.in.Read(buf)
	if c.rationed {
		c.received += n
		if c.received > maxHandshakeBytes {
			return 0, fmt.Errorf("the handshake has more than %d bytes", maxHandshakeBytes)
		}
	}
	return n, err
}

func (c *carrier) Write(record []byte) (int, error) {
	if !c.keeping {
		return c.Conn.Write(record)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = records.Get().(*[]byte)
	}
	if len(*c.kept)+len(record) > maxSealedBytes {
		return 0, errors.New("peer keeps asking for new keys")
	}
	*c.kept = append(*c.kept, record...)
	return len(record), nil
}

// sealedSocket gives a TLS connection the ways of a bare one. Left to itself, TLS makes a system call
// for each 16 KiB, returns no more than that from a read, and cannot write without the risk of waiting,
// which would cost every SendNow a goroutine. It is for one reader and one writer at a time.
type sealedSocket struct {
	eagerSocket // under the encryption
	tls         *tls.Conn
	carrier     *carrier

	// sealed holds the records for the next plain bytes that the writer has to write, and sent how much of it has left.
	sealed      *[]byte
	plain, sent int
}

func eager(socket net.Conn) eagerSocket {
	if secured, ok := socket.(*tls.Conn); ok {
		if c, ok := secured.NetConn().(*carrier); ok {
			under := bare(c.Conn)
			c.in, c.keeping = under, true
			return &sealedSocket{eagerSocket: under, tls: secured, carrier: c}
		}
	}
	return bare(socket)
}

// Read waits for one record, and adds those that came with it.
func (s *sealedSocket) Read(buf []byte) (int, error) {
	n, err := s.tls.Read(buf)
	s.carrier.dry = true
	for more := n; err == nil && more > 0 && n < len(buf); n += more {
		more, _ = s.tls.Read(buf[n:]) // TLS remembers a real error, for the next read
	}
	s.carrier.dry = false
	return n, err
}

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
	s.sealed, s.carrier.kept, s.sent = s.carrier.kept, nil, 0
	return nil
}

// release ends the writing of sealed, and returns how many plain bytes that was.
func (s *sealedSocket) release() int {
	*s.sealed = (*s.sealed)[:0]
	records.Put(s.sealed)
	s.sealed = nil
	return s.plain
}
