package node_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// Each request announces a body and never sends it, and is replaced before it counts as stalled. Lighter requests
// get memory first, so a heavier one of the same token would wait for as long as this goes on.
func TestATokenThatRenewsItsStalledRequestsCannotKeepLargeValuesFromOthers(t *testing.T) {
	const budget, requests, announced = 64 << 20, 160, 128 << 10
	cluster := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
	reader := cluster.Token(&api.CreateToken{Name: "reader", Right: api.Right_RIGHT_READ, Namespace: api.DefaultNamespace})
	keys := apiconnect.NewKeysClient(cluster.Client.At(cluster.Addrs[0]))
	large := &api.Put{Key: "k", Value: make([]byte, 512<<10)}
	if _, err := keys.Put(t.Context(), large); err != nil {
		t.Fatal(err)
	}

	var staying sync.WaitGroup
	defer staying.Wait()
	stay, leave := context.WithCancel(t.Context())
	defer leave()
	for range requests {
		client := reader.HTTP(1)
		staying.Go(func() {
			for stay.Err() == nil {
				ctx, cancel := context.WithTimeout(stay, time.Second)
				body, neverWritten := io.Pipe()
				context.AfterFunc(ctx, func() { neverWritten.CloseWithError(ctx.Err()) })
				get, _ := http.NewRequestWithContext(ctx, http.MethodPost, trust.URL(cluster.Addrs[0])+apiconnect.KeysGetProcedure, body)
				get.ContentLength = announced
				get.Header.Set("Content-Type", "application/proto")
				if response, err := client.Do(get); err == nil {
					response.Body.Close()
				}
				<-ctx.Done()
				cancel()
			}
		})
		time.Sleep(time.Second / requests) // so that they are not all replaced at once
	}
	cluster.Await("requests to wait for memory", func() bool { return cluster.Node(0).Clients().Waiting > 0 })
	if _, err := keys.Put(t.Context(), large); err != nil {
		t.Errorf("a put of 512 KiB does not get through: %v; the node's clients: %+v", err, cluster.Node(0).Clients())
	}
}
