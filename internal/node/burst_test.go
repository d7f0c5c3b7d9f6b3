package node_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A gRPC program may leave all queueing to its channel, which sends as many calls at once as the node allows.
func TestABurstOfLargePutsOnOneHTTP2ConnectionIsCarried(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = 384 << 20 }})
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	conn, err := (&http.Transport{Protocols: protocols}).NewClientConn(t.Context(), "http", cluster.Addrs[0])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var failed atomic.Int32
	put := func(body string) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Addrs[0]+"/keelson.v1.Keys/Put", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		if response, err := conn.RoundTrip(request); err != nil {
			failed.Add(1)
		} else if response.Body.Close(); response.StatusCode != http.StatusOK {
			failed.Add(1)
		}
	}
	put(`{"key": "k"}`) // The client then knows the node's limit.
	large := `{"key": "k", "value": "` + strings.Repeat("aGkh", 15_000) + `"}`
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() { put(large) })
	}
	if callers.Wait(); failed.Load() > 0 {
		t.Errorf("%d of 1,000 puts of 45 KB failed on an idle node", failed.Load())
	}
}
