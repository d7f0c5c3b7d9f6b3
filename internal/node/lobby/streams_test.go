package lobby_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

// connectOverHTTP2 gives a connection that knows the server's limit, and a way to call over it.
func connectOverHTTP2(t *testing.T, budget int64, wait http.HandlerFunc) (conn *http.ClientConn, post func(path string)) {
	l := lobby.New(t.Context(), budget, func(int) {})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lobby.RequestOf(r.Context()).Identified(""); r.URL.Path == "/wait" {
			wait(w, r)
		}
		if _, err := io.ReadAll(r.Body); err != nil {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server.Listener, server.Config.Protocols = l.Listen(server.Listener), protocols
	l.Watch(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	conn, err := (&http.Transport{Protocols: protocols}).NewClientConn(t.Context(), "http", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	var failed sync.Once
	post = func(path string) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, strings.NewReader("{}"))
		if response, err := conn.RoundTrip(request); err != nil {
			failed.Do(func() { t.Error(err) })
		} else if response.Body.Close(); response.StatusCode != http.StatusOK {
			failed.Do(func() { t.Error(response.Status) })
		}
	}
	post("/")
	return conn, post
}

// A gRPC channel has one connection, and queues the calls that the server's limit has no room for.
func TestAThousandWaitsDoNotFillAnHTTP2Connection(t *testing.T) {
	const waits = 1000
	var arrived atomic.Int32
	all, end := make(chan struct{}), make(chan struct{})
	_, post := connectOverHTTP2(t, 384*mib, func(http.ResponseWriter, *http.Request) {
		if arrived.Add(1) == waits {
			close(all)
		}
		<-end
	})
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(end)
	for range waits {
		callers.Go(func() { post("/wait") })
	}
	select {
	case <-all:
		post("/")
	case <-time.After(time.Minute):
		t.Fatalf("only %d have arrived", arrived.Load())
	}
}

func TestAsManyCallsAsAConnectionMayCarryHaveTheMemoryForTheirBodies(t *testing.T) {
	var toCome atomic.Int64
	all := make(chan struct{})
	conn, post := connectOverHTTP2(t, 48*mib, func(_ http.ResponseWriter, r *http.Request) {
		if toCome.Add(-1) == 0 {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
	})
	calls := conn.Available()
	toCome.Store(int64(calls))
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { post("/wait") })
	}
	callers.Wait()
}
