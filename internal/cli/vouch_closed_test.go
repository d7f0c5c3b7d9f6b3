package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// awaitedButUp is a cluster whose groups wait for node 3, which answers the command line itself.
type awaitedButUp struct {
	apiconnect.UnimplementedClusterHandler
	layout *api.Layout
	// trouble is what the asked node has met when it called node 3.
	trouble string
	vouched atomic.Bool
}

func (c *awaitedButUp) GetLayout(context.Context, *api.Empty) (*api.Layout, error) {
	return c.layout, nil
}

func (c *awaitedButUp) LocalStatus(context.Context, *api.Empty) (*api.NodeStatus, error) {
	return &api.NodeStatus{ClusterId: c.layout.ClusterId}, nil
}

func (c *awaitedButUp) Status(context.Context, *api.Empty) (*api.ClusterStatus, error) {
	return &api.ClusterStatus{
		Layout: c.layout, Standstill: &api.Standstill{Silent: []uint32{3}}, Nodes: []*api.NodeStatus{{Node: c.layout.Nodes[0], Error: c.trouble}},
	}, nil
}

func (c *awaitedButUp) VouchAll(context.Context, *api.VouchAll) (*api.Standstill, error) {
	c.vouched.Store(true)
	return new(api.Standstill), nil
}

func TestAVouchGoesOnWithoutAClosedReplicaButNotWithoutANodeThatIsOnlyCutOff(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"", "it does not answer"} {
		mux := http.NewServeMux()
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		addr := server.Listener.Addr().String()
		c := &awaitedButUp{layout: &api.Layout{Version: 1, ClusterId: "c", Nodes: []*api.Node{{Id: 3, Addr: addr}}}, trouble: trouble}
		mux.Handle(apiconnect.NewClusterHandler(c))
		err := runCluster(t.Context(), "vouch", "--all", "--without", "3", "--force", "--addr", addr)
		if trouble == "" && (err != nil || !c.vouched.Load()) {
			t.Errorf("without a closed replica: %v", err)
		}
		if trouble != "" && (err == nil || !strings.Contains(err.Error(), "node 3 answers") || c.vouched.Load()) {
			t.Errorf("without a node that is cut off: %v", err)
		}
	}
}
