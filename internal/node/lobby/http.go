package lobby

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

const (
	// requestBytes is about what a request adds to its connection while it is handled.
	requestBytes = 16 << 10
	// copies is how often a body is in memory at once: as it is on the wire, decoded, and as a call or reply.
	copies = 3
	// TLSBytes is about what TLS adds to a connection, be it in the handshake or after.
	TLSBytes = 48 << 10
)

type guestKey struct{}

// Watch makes each of a server's connections a guest, and counts the bodies of its requests and
// responses. A connection leaves if a handler takes it over.
func (l *Lobby) Watch(server *http.Server) {
	var guests sync.Map
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		g := l.Enter(func() { go socket.Close() }) // TLS says goodbye, which may block
		if _, secure := socket.(*tls.Conn); secure {
			g.Hold(TLSBytes)
		}
		guests.Store(socket, g)
		return context.WithValue(ctx, guestKey{}, g)
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if g, ok := guests.LoadAndDelete(socket); ok {
			g.(*Guest).Leave()
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g := r.Context().Value(guestKey{}).(*Guest)
		body := &countedBody{ReadCloser: r.Body, guest: g}
		g.Hold(requestBytes)
		defer func() { g.Hold(-requestBytes - int(body.held.Load())) }()
		r.Body = body
		next.ServeHTTP(countedWriter{w, g}, r)
	})
}

// countedBody is held until its handler returns.
type countedBody struct {
	io.ReadCloser
	guest *Guest
	held  atomic.Int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.held.Add(int64(n * copies))
		b.guest.Hold(n * copies)
	}
	return n, err
}

// countedWriter holds each write until the client has taken it.
type countedWriter struct {
	http.ResponseWriter
	guest *Guest
}

func (w countedWriter) Write(p []byte) (int, error) {
	w.guest.Hold(len(p) * copies)
	defer w.guest.Hold(-len(p) * copies)
	return w.ResponseWriter.Write(p)
}

func (w countedWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() } // the next write fails too

func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
