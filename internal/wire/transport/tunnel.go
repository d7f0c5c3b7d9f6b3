package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
)

// Tunnel connects to a handler that calls AcceptTunnel, and gives a socket that leads on to wherever that has
// dialed. The far end must not speak first. The socket is closed when life ends, and ctx limits only the dialing.
func (n Network) Tunnel(ctx, life context.Context, addr, path string, header http.Header) (net.Conn, error) {
	socket, early, err := n.upgraded(ctx, addr, path, header)
	if err != nil {
		return nil, err
	}
	if len(early) > 0 {
		_ = socket.Close()
		return nil, errSpokeEarly
	}
	return tunnel{socket, context.AfterFunc(life, func() { _ = socket.Close() })}, nil
}

var errSpokeEarly = errors.New("bytes came through a tunnel before it was open")

// tunnel hides what kind of socket it is made of. A Conn looks below those that it knows, and must not look below the outer TLS.
type tunnel struct {
	net.Conn
	release func() bool
}

func (t tunnel) Close() error {
	t.release()
	return t.Conn.Close()
}

// AcceptTunnel takes over the connection of a request from Tunnel. If it fails, it has answered the request.
func AcceptTunnel(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	socket, early, err := hijack(w, r)
	if err == nil && len(early) > 0 {
		_ = socket.Close()
		return nil, errSpokeEarly
	}
	return socket, err
}

// Splice copies bytes both ways until either socket or ctx ends, and closes both. It holds one small buffer
// for each direction, so a slow reader slows the sender down as it would on a direct connection.
func Splice(ctx context.Context, a, b net.Conn) {
	end := sync.OnceFunc(func() {
		_ = a.Close()
		_ = b.Close()
	})
	defer context.AfterFunc(ctx, end)()
	var copies sync.WaitGroup
	for _, ends := range [][2]net.Conn{{a, b}, {b, a}} {
		copies.Go(func() {
			_, _ = io.Copy(ends[0], ends[1]) // The ends of the tunnel see it break, which is all that they need to know.
			end()
		})
	}
	copies.Wait()
}
