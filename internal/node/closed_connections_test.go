package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAConnectionThatClosesAmidARequestLeavesNoMemoryBehind(t *testing.T) {
	t.Parallel()
	const connections = 40
	var freed atomic.Int64
	begun := make(chan struct{})
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == apiconnect.KeysPutProcedure { // The address lives as long as its connection.
					runtime.AddCleanup(r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr), func(int) { freed.Add(1) }, 0)
					begun <- struct{}{}
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	for range connections {
		socket := sure(new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Addrs[0]))
		client := &http.Transport{Protocols: &protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}
		body, neverWritten := io.Pipe()
		put := sure(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Addrs[0]+apiconnect.KeysPutProcedure, body))
		put.Header.Set("Content-Type", "application/proto")
		go func() {
			<-begun
			socket.Close()
			neverWritten.Close()
		}()
		if response, err := client.RoundTrip(put); err == nil {
			response.Body.Close()
		}
	}
	// Timers that were stopped keep a few for a while.
	for giveUp := time.Now().Add(30 * time.Second); freed.Load() < connections/2; time.Sleep(10 * time.Millisecond) {
		if runtime.GC(); time.Now().After(giveUp) {
			t.Fatalf("only %d of %d closed connections were collected", freed.Load(), connections)
		}
	}
}
