package lobby_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
)

const mib = 1 << 20

type oneConnection struct{ net.Listener }

func (oneConnection) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

// handle has a server's handler take one request, on a connection of its own.
func handle(t *testing.T, l *lobby.Lobby, handler func(http.ResponseWriter, *lobby.Request)) {
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := lobby.RequestOf(r.Context())
		request.Identified("")
		handler(w, request)
	})}
	l.Watch(server)
	conn, err := l.Listen(oneConnection{}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	server.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(server.ConnContext(t.Context(), conn), http.MethodGet, "/", nil))
	server.ConnState(conn, http.StateClosed)
}

// JSON readers once took five times the budget, since only the replies themselves were counted.
func TestAReplyIsCountedWithTheCopiesThatEncodingItTakes(t *testing.T) {
	l := lobby.New(t.Context(), 384*mib, func(int) {})
	handle(t, l, func(w http.ResponseWriter, r *lobby.Request) {
		idle := l.Usage().Held
		expect := func(when string, mibs int64) {
			t.Helper()
			if held := l.Usage().Held - idle; held != mibs*mib {
				t.Errorf("%s, it holds %d bytes, want %d MiB", when, held, mibs)
			}
		}
		r.Admit(mib)
		expect("with one reply", 6)
		r.Admit(mib)
		expect("with a second, which is not encoded at the same time", 7)
		r.Admit(2 * mib)
		expect("with a larger one", 14)
		w.(http.Flusher).Flush()
		expect("once the message is written", 0)
		r.Admit(mib)
	})
	if usage := l.Usage(); usage.Held != 0 || usage.Guests != 0 {
		t.Errorf("at the end: %+v", usage)
	}
}

// A scan asks all partitions at once. If each reply reserved the copies for encoding, they would together
// want more than the pool has, and the last would wait for memory that only the request's own end gives back.
func TestRepliesThatWaitTogetherReserveNoMoreThanOneAfterTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions = 32
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		l := lobby.New(ctx, 384*mib, func(int) {})
		other := l.Enter(func() {})
		other.Hold(128 * mib)
		handle(t, l, func(_ http.ResponseWriter, r *lobby.Request) {
			var replies sync.WaitGroup
			for range partitions {
				replies.Go(func() {
					for !r.Admit(mib) && r.Await(ctx, mib) == nil {
						continue
					}
				})
			}
			synctest.Wait()
			other.Leave()
			synctest.Wait()
			if usage := l.Usage(); usage.Waiting > 0 || usage.Held/mib != partitions+5 {
				t.Errorf("%+v", usage)
			}
			cancel()
			replies.Wait()
		})
	})
}

// A token can announce bodies as a stranger could, and make progress with other requests of the same connection.
func TestStalledRequestsAreEndedThoughTheirConnectionMakesProgress(t *testing.T) {
	const budget, stalled = 48 * mib, 3
	l := lobby.New(t.Context(), budget, func(int) {})
	began, ended := make(chan struct{}, stalled), make(chan error, stalled)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		lobby.RequestOf(r.Context()).Identified("")
		if r.Method == http.MethodPost {
			_, _ = r.Body.Read(make([]byte, 1))
			began <- struct{}{}
			_, err := io.ReadAll(r.Body)
			ended <- err
		}
	}))
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols, server.Listener = &protocols, l.Listen(server.Listener)
	l.Watch(server.Config)
	server.Start()
	defer server.Close()
	client := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	defer client.CloseIdleConnections()
	send := func(method string, body io.Reader, length int64) {
		request, _ := http.NewRequestWithContext(t.Context(), method, server.URL, body)
		request.ContentLength = length
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
		}
	}
	for range stalled {
		body, writer := io.Pipe()
		defer writer.Close()
		go send(http.MethodPost, body, mib*3/4)
		_, _ = writer.Write([]byte("x"))
		<-began
	}
	// This is how a gateway asks for the room for an answer, without ever waiting in line.
	for other, giveUp := l.Enter(func() {}), time.Now().Add(30*time.Second); !other.Fits(6 * mib); other.Hold(0) {
		if send(http.MethodGet, nil, 0); time.Now().After(giveUp) {
			t.Fatalf("the stalled requests keep the pool: %+v", l.Usage())
		}
		time.Sleep(10 * time.Millisecond)
	}
	if refusal, _ := errors.AsType[*api.Error](<-ended); refusal.GetCode() != api.Code_CODE_OVERLOADED && l.Usage().Evicted == 0 {
		t.Errorf("a stalled request has ended with %v", refusal)
	}
}
