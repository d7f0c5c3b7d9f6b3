package node_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestFoundingsAtOnceMakeOneCluster(t *testing.T) {
	t.Parallel()
	for range 5 {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Empty: true})
		founded := make(chan string, len(c.Addrs))
		var all sync.WaitGroup
		for i := range c.Addrs {
			all.Go(func() {
				if layout, err := c.Node(i).Init(t.Context(), &api.Init{Addrs: slices.Concat(c.Addrs[i:], c.Addrs[:i]), Partitions: 1}); err == nil {
					founded <- layout.ClusterId
				}
			})
		}
		all.Wait()
		if len(founded) != 1 {
			t.Fatalf("%d of the foundings have succeeded", len(founded))
		}
		id := <-founded
		for i := range c.Addrs {
			if got := c.Node(i).Layout().GetClusterId(); got != id {
				t.Errorf("node %d is in cluster %q, and not in %s", i, got, id)
			}
			c.Stop(i)
		}
	}
}

// beingFounded is a node that shows the layout of an earlier restore only once a reservation has waited for that founding.
type beingFounded struct {
	apiconnect.UnimplementedClusterHandler
	layout *api.Layout
	done   atomic.Bool
}

func (n *beingFounded) GetLayout(context.Context, *api.Empty) (*api.Layout, error) {
	if !n.done.Load() {
		return nil, errors.New("the node belongs to no cluster")
	}
	return n.layout, nil
}

func (n *beingFounded) LocalStatus(context.Context, *api.Empty) (*api.NodeStatus, error) {
	return new(api.NodeStatus), nil
}

func (n *beingFounded) Reserve(_ context.Context, identity *nodepb.Identity) (*nodepb.Reservation, error) {
	if n.done.Store(true); identity.Layout.ClusterId != n.layout.ClusterId {
		return nil, errors.New("the node already belongs to a cluster")
	}
	return new(nodepb.Reservation), nil
}

func (n *beingFounded) Found(context.Context, *nodepb.Identity) (*api.Empty, error) {
	return new(api.Empty), nil
}

func TestARestoreThatIsRepeatedDuringTheFoundingFindsTheCluster(t *testing.T) {
	t.Parallel()
	c, mux := nodetest.Start(t, nodetest.Options{}), http.NewServeMux()
	server := httptest.NewUnstartedServer(mux)
	addr := server.Listener.Addr().String()
	node := &beingFounded{layout: &api.Layout{ClusterId: "restored", RestoredFrom: 1, Nodes: []*api.Node{{Id: 1, Addr: addr}}}}
	mux.Handle(apiconnect.NewClusterHandler(node))
	mux.Handle(nodepbconnect.NewFoundingHandler(node))
	server.Start()
	t.Cleanup(server.Close)
	wish := &api.Restore{Manifest: &api.Manifest{Backup: 1, Layout: c.Node(0).Layout()}, Addrs: []string{addr}, OperatorTimeMs: nowMs()}
	restoration, err := apiconnect.NewBackupsClient(c.Client.At(c.Addrs[0])).Restore(t.Context(), wish)
	if !restoration.GetRepeated() || restoration.Layout.ClusterId != "restored" {
		t.Errorf("the restore gave %v, %v", restoration, err)
	}
}
