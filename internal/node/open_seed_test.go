//go:build open

package node

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAWipedNodeReturnsThoughTheNameOfItsRemovedSeedLeadsElsewhere(t *testing.T) {
	layout := &api.Layout{Nodes: []*api.Node{{Id: 2, Addr: "127.0.0.3:7420"}}, LastNode: 2, FormerAddrs: []string{"127.0.0.2:7420"}}
	n := &Node{ctx: t.Context(), cfg: Config{Advertise: "127.0.0.3:7420", Join: []string{"localhost:7420"}}}
	if !n.maySeek(layout) {
		t.Error("the node refuses its own cluster")
	}
}
