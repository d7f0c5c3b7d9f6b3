package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// behind is a node that has yet to hear of the newest layout, and whose changes still reach the directory.
type behind struct {
	apiconnect.ClusterClient
	layout *api.Layout
}

func (b behind) GetLayout(context.Context, *api.Empty) (*api.Layout, error) { return b.layout, nil }

func TestAChangeIsNotJudgedByAStaleLayout(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	stale := proto.CloneOf(c.Layout)
	stale.Replicas = 1
	stale.Nodes[2].Addr, stale.Nodes[3].Addr = stale.Nodes[3].Addr, stale.Nodes[2].Addr
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewClusterHandler(behind{admin, stale}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	addr := server.Listener.Addr().String()

	if err := runCluster(t.Context(), "drain", c.Addrs[3], "--no-wait", "--addr", addr); err != nil {
		t.Fatal(err)
	}
	if nodes := c.Node(0).Layout().Nodes; nodes[2].Duty != api.Duty_DUTY_HOST || nodes[3].Duty != api.Duty_DUTY_DRAIN {
		t.Errorf("a drain of node 4's address leaves %v", nodes)
	}
	err := runCluster(t.Context(), "replicas", "1", "--no-wait", "--addr", addr)
	if now := c.Node(0).Layout().Replicas; now != 3 || err == nil || !strings.Contains(err.Error(), "--force") {
		t.Errorf("without --force, the command gives %v, and leaves %d replicas", err, now)
	}
}
