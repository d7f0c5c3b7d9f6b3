//go:build open

package node_test

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAGroupThatALayoutTakesAVouchedVoterFromGoesOnByItself(t *testing.T) {
	o := newMovedCluster(t, 4, 1)
	o.Restart(0)
	o.Restart(1)
	for i := range 2 {
		sure(o.admin(i).Vouch(t.Context(), &api.Vouch{Partition: new(uint32(1))}))
	}
	connect(t, o.Addrs[:2]...).put("key", "after the vouch")
	o.Restart(3)
	o.Await("node 1 to stop its replica", func() bool { return o.replica(0, 1).Role == "" })
	o.Restart(2)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := connect(t, o.Addrs[1]).Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}}); err != nil {
		t.Fatalf("all nodes are up: %v", err)
	}
}
