package lobby_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

// A gRPC channel has one connection, and queues the calls that the server's limit has no room for.
func TestAThousandWaitsDoNotFillAnHTTP2Connection(t *testing.T) {
	const waits = 1000
	var arrived atomic.Int32
	all, end := make(chan struct{}), make(chan struct{})
	l := lobby.New(t.Context(), 384*mib, func(int) {})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if lobby.RequestOf(r.Context()).Identified(""); r.URL.Path == "/wait" {
			if arrived.Add(1) == waits {
				close(all)
			}
			<-end
		}
	}))
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server.Listener, server.Config.Protocols = l.Listen(server.Listener), protocols
	l.Watch(server.Config)
	server.Start()
	defer server.Close()
	conn, err := (&http.Transport{Protocols: protocols}).NewClientConn(t.Context(), "http", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	get := func(path string) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
		if response, err := conn.RoundTrip(request); err != nil {
			t.Error(err)
		} else {
			response.Body.Close()
		}
	}
	get("/") // The client now knows the limit.
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(end)
	for range waits {
		callers.Go(func() { get("/wait") })
	}
	select {
	case <-all:
		get("/")
	case <-time.After(time.Minute):
		t.Fatalf("only %d have arrived", arrived.Load())
	}
}
