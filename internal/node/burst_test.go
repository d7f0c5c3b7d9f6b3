package node_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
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

// The pool has room for three of them. The others must not keep those from getting their bytes.
func TestABurstThatPassesThePoolKeepsItsConnection(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		puts     int
		protocol connectrpc.ClientOption
	}{
		"all find room to wait":       {16, connectrpc.WithGRPC()},
		"their lengths are announced": {16, connectrpc.WithClientOptions()},
		"ten times as many":           {160, connectrpc.WithGRPC()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, nodetest.Options{Configure: func(i int, cfg *node.Config) {
				nodetest.InMemory(i, cfg)
				cfg.ClientBytes = 48 << 20
			}})
			keys := apiconnect.NewKeysClient(dialHTTP2(t, cluster.Addrs[0]), "http://"+cluster.Addrs[0], c.protocol)
			value := make([]byte, api.MaxValueBytes)
			burst := func(puts int) int {
				var stored atomic.Int64
				var callers sync.WaitGroup
				for range puts {
					callers.Go(func() {
						if _, err := keys.Put(t.Context(), &api.Put{Key: "k", Value: value}); err == nil {
							stored.Add(1)
						} else if !strings.Contains(err.Error(), "(overloaded") { // Its code in gRPC depends on its outcome.
							t.Error(err)
						}
					})
				}
				callers.Wait()
				return int(stored.Load())
			}
			// A starved machine may refuse those that have waited too long, but has then stored some.
			left := c.puts - burst(c.puts)
			if left == c.puts {
				t.Fatalf("none of %d was stored", c.puts)
			}
			cluster.Await("the refused puts, which are sent again", func() bool {
				left -= burst(left)
				return left == 0
			})
		})
	}
}
