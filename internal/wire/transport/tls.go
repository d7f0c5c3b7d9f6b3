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
			hello.Conn.(*carrier).handshaking = false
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
	return tls.Server(&carrier{Conn: socket, in: socket, handshaking: true}, l.config), nil
}

// carrier lies between TLS and the socket. Once a sealedSocket has taken it over, it keeps the
// records that TLS writes, and sends nothing by itself.
type carrier struct {
	net.Conn
	in          io.Reader // the socket, bare once it is taken over
	handshaking bool      // on a listener, which holds it to maxHandshakeBytes
	received    int       // by the handshake
	noWait      bool      // reads fail at once, as if their deadline had passed
	// polled takes the place of in during a tryRead, until it is drained.
	polled polledSocket

	// mu is needed because TLS may also write as it reads, to answer a change of keys.
	mu      sync.Mutex
	keeping bool
	kept    *[]byte // from recordBuffers, or nil
}

// NetConn is the socket below.
func (c *carrier) NetConn() net.Conn { return c.Conn }

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *carrier) Read(buf []byte) (int, error) {
	if c.noWait {
		return 0, os.ErrDeadlineExceeded
	}
	if c.polled != nil {
		n, err := c.polled.tryRead(buf)
		if c.noWait = n < len(buf); n == 0 && err == nil {
			err = os.ErrDeadlineExceeded
		}
		return n, err
	}
	n, err := c.in.Read(buf)
	if c.handshaking {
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
		c.kept = recordBuffers.Get().(*[]byte)
	}
	if len(*c.kept)+len(record) > maxSealedBytes {
		return 0, errors.New("peer keeps asking for new keys")
	}
	*c.kept = append(*c.kept, record...)
	return len(record), nil
}
