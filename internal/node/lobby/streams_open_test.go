//go:build open

package lobby_test

import (
	"net/http"
	"testing"

	"keelson.dev/keelson/internal/node/lobby"
)

// A gRPC channel has one connection, and queues the calls for which that has no stream left.
func TestWaitsLeaveAnHTTP2ConnectionRoomForAnotherCall(t *testing.T) {
	const waits = 600
	arrived, end := make(chan struct{}, waits), make(chan struct{})
	server := serveHTTP2(t, lobby.New(t.Context(), 384*mib, func(int) {}), func(*http.Request) error {
		arrived <- struct{}{}
		<-end
		return nil
	})
	defer close(end)
	conn, err := (&http.Transport{Protocols: server.Config.Protocols}).NewClientConn(t.Context(), "http", server.Listener.Addr().String())
	if err != nil {
		t.Skip(err)
	}
	defer conn.Close()
	for range waits {
		go func() {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/wait", nil)
			if response, err := conn.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		}()
		<-arrived
	}
	if conn.Available() == 0 {
		t.Errorf("beside %d waits, the connection has no room for a call", conn.InFlight())
	}
}
