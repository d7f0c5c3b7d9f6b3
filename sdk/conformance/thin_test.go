package conformance

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/remote"
	"keelson.dev/keelson/internal/node/thin"
	"keelson.dev/keelson/internal/wire/transport"
)

// thinLinks lets a proxy serve thin clients as a node does, with a driver whose calls the proxy sees like any client's.
// Each link has a driver of its own, so a client whose link is cut comes back as if to another node.
type thinLinks struct{ sockets, workers sync.Map }

// cut is for a proxy that is about to lose an answer. It ends the drivers first, since a node that dies cleans up nothing.
func (l *thinLinks) cut() {
	for _, closeSocket := range l.sockets.Range {
		_ = closeSocket.(func() error)()
	}
}

// cutWorkers ends the links of workers, as the death of their node would.
func (l *thinLinks) cutWorkers() {
	for _, closeSocket := range l.workers.Range {
		_ = closeSocket.(func() error)()
	}
}

// beside gives a handler for both kinds of client.
func (l *thinLinks) beside(t *testing.T, calls http.HandlerFunc) http.HandlerFunc {
	inner := httptest.NewServer(calls)
	t.Cleanup(inner.Close)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == thin.Path {
			l.serve(t.Context(), inner.Listener.Addr().String(), w, r)
		} else {
			calls(w, r)
		}
	}
}

func (l *thinLinks) serve(ctx context.Context, addr string, w http.ResponseWriter, r *http.Request) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	dial := func(ctx context.Context, _ string) (*transport.Conn, error) {
		conn, err := transport.Dial(ctx, addr, api.CallsPath, http.Header{"Authorization": r.Header["Authorization"]})
		if errors.As(err, new(*transport.Refusal)) {
			end(err)
		}
		return conn, err
	}
	d, err := driver.Connect(ctx, driver.Options{Addrs: []string{addr}, Shared: true, OneConnection: true, Dial: dial})
	if refusal, ok := errors.AsType[*transport.Refusal](context.Cause(ctx)); ok && err != nil {
		w.Header().Set("Date", refusal.Date.Format(http.TimeFormat))
		http.Error(w, refusal.Message, refusal.Status)
	}
	if err != nil {
		return
	}
	defer d.Close()
	socket, err := transport.AcceptTunnel(w, r)
	if err != nil {
		return
	}
	l.sockets.Store(socket, func() error { return errors.Join(d.Close(), socket.Close()) })
	defer l.sockets.Delete(socket)
	defer l.workers.Delete(socket)
	memory := lobby.New(ctx, 1<<30, func(int) {}).Enter(func() {})
	thin.Serve(ctx, socket, d, thin.Client{Namespace: access.Namespace(r.Header), Grant: d.Grant(), Memory: memory, Workers: remote.NewRoster(),
		Dial: func(ctx context.Context) (*transport.Conn, error) {
			// Only the node repeats a worker's commands. If it died at each lost answer, no lease would ever be opened.
			l.sockets.Delete(socket)
			l.workers.Store(socket, socket.Close)
			return dial(ctx, addr)
		},
	})
}
