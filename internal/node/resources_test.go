package node_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/resources"
)

func TestNodesWithTheLeastMemoryTakeTheLargestCommands(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) { cfg.Memory = resources.MinMemory }})
	if want := fmt.Sprintf("client_memory_limit_bytes %g\n", float64(48<<20)); !strings.Contains(fetch(t, cluster.Addrs[0], "/metrics"), want) {
		t.Errorf("the metrics lack %q", want)
	}
	value := bytes.Repeat([]byte{7}, api.MaxValueBytes-1<<10)
	tx := new(api.Transaction)
	for i := range api.MaxCommandBytes / api.MaxValueBytes {
		tx.Effects = append(tx.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint("{k}", i), Value: value}}})
	}
	for _, addr := range cluster.Addrs {
		client, url := cluster.Client.At(addr)
		if _, err := apiconnect.NewTransactionsClient(client, url, connectrpc.WithProtoJSON()).Commit(t.Context(), tx); err != nil {
			t.Fatal(err)
		}
		c := connect(t, addr)
		if _, err := c.Do(c.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: tx.Effects}); err != nil {
			t.Fatal(err)
		}
		if got, err := apiconnect.NewKeysClient(client, url).Get(t.Context(), &api.Get{Key: "{k}0"}); !bytes.Equal(got.GetValue(), value) {
			t.Fatalf("the value has %d bytes: %v", len(got.GetValue()), err)
		}
	}
}
