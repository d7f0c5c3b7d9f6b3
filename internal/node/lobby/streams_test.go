package lobby_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

// serveHTTP2 has each request read its body. One for /wait then calls wait.
func serveHTTP2(t *testing.T, l *lobby.Lobby, wait func(*http.Request) error) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lobby.RequestOf(r.Context()).Identified("")
		_, err := io.Copy(io.Discard, r.Body)
		if err == nil && r.URL.Path == "/wait" {
			err = wait(r)
		}
		if err != nil {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	server.Listener, server.Config.Protocols = l.Listen(server.Listener), new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	l.Watch(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	return server
}

// connect gives the server's limit on a new connection's calls, and a way to call over it.
func connect(t *testing.T, server *httptest.Server) (limit int, post func(path string, body []byte)) {
	conn, err := (&http.Transport{Protocols: server.Config.Protocols}).NewClientConn(t.Context(), "http", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	var failed sync.Once
	post = func(path string, body []byte) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, bytes.NewReader(body))
		if response, err := conn.RoundTrip(request); err != nil {
			failed.Do(func() { t.Error(err) })
		} else if response.Body.Close(); response.StatusCode != http.StatusOK {
			failed.Do(func() { t.Error(response.Status) })
		}
	}
	post("/", nil)
	return conn.Available() + conn.InFlight(), post
}

// A gRPC channel has one connection, and queues the calls that the server's limit has no room for.
func TestHundredsOfWaitsDoNotFillAnHTTP2Connection(t *testing.T) {
	const waits = 599
	var arrived atomic.Int32
	all, end := make(chan struct{}), make(chan struct{})
	_, post := connect(t, serveHTTP2(t, lobby.New(t.Context(), 48*mib, func(int) {}), func(r *http.Request) error {
		err := lobby.RequestOf(r.Context()).Spread(r.Context(), 2)
		if arrived.Add(1) == waits {
			close(all)
		}
		<-end
		return err
	}))
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(end)
	for range waits {
		callers.Go(func() { post("/wait", []byte("{}")) })
	}
	select {
	case <-all:
		post("/", []byte("{}"))
	case <-time.After(time.Minute):
		t.Fatalf("only %d have arrived", arrived.Load())
	}
}

// Each kind of call nearly fills the pool in lots of 250. None ends until every connection is full, which is the worst that a burst can do.
func TestCallsThatFitThePoolInLotsFitHoweverManyAreSent(t *testing.T) {
	for _, c := range []struct {
		budget                          int64
		connections, body, parts, reply int
	}{
		{budget: 48 * mib, connections: 1, body: 8000},
		{budget: 96 * mib, connections: 1, body: 20_000},
		{budget: 384 * mib, connections: 1, body: 94_000},
		{budget: 384 * mib, connections: 1, parts: 46},
		{budget: 384 * mib, connections: 1, reply: 62_000},
		{budget: 96 * mib, connections: 7, body: 2},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			var toCome atomic.Int64
			all, release := context.WithCancel(t.Context())
			defer release()
			l := lobby.New(t.Context(), c.budget, func(int) {})
			server := serveHTTP2(t, l, func(r *http.Request) error {
				request := lobby.RequestOf(r.Context())
				if request.Spread(r.Context(), c.parts) != nil || !request.Admit(c.reply) {
					return errors.New("no room")
				}
				if toCome.Add(-1) == 0 {
					release()
				}
				<-all.Done()
				return nil
			})
			var calls []func()
			body := make([]byte, c.body)
			for range c.connections {
				limit, post := connect(t, server)
				calls = append(calls, slices.Repeat([]func(){func() { post("/wait", body) }}, limit)...)
			}
			toCome.Store(int64(len(calls)))
			var callers sync.WaitGroup
			for _, call := range calls {
				callers.Go(func() {
					call()
					release() // for the others, if it has failed
				})
			}
			callers.Wait()
			awaitEmpty(t, server, l)
		})
	}
}

// awaitEmpty also checks that no connection was evicted.
func awaitEmpty(t *testing.T, server *httptest.Server, l *lobby.Lobby) {
	server.CloseClientConnections()
	for giveUp := time.Now().Add(time.Minute); l.Usage() != (lobby.Usage{Budget: l.Usage().Budget}) || l.Annexed() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("the lobby is left with %+v, and %d bytes in the annex", l.Usage(), l.Annexed())
		}
	}
}

func TestCallsThatFindTheAnnexFullStayWithinTheBudget(t *testing.T) {
	const budget, reply = 48 * mib, 100_000
	var admitted atomic.Int64
	var arrived, asked sync.WaitGroup
	l := lobby.New(t.Context(), budget, func(int) {})
	server := serveHTTP2(t, l, func(r *http.Request) error {
		arrived.Done()
		arrived.Wait()
		if lobby.RequestOf(r.Context()).Admit(reply) {
			admitted.Add(1)
		}
		asked.Done()
		asked.Wait()
		return nil
	})
	limit, post := connect(t, server)
	arrived.Add(limit)
	asked.Add(limit)
	var callers sync.WaitGroup
	for range limit {
		callers.Go(func() { post("/wait", nil) })
	}
	callers.Wait()
	if n := admitted.Load(); n == 0 || 6*reply*n > budget*4/5 {
		t.Errorf("%d replies were admitted", n)
	}
	awaitEmpty(t, server, l)
}
