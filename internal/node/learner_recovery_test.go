package node_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Any new replica is a learner from its snapshot until it has caught up. To hold one there, the group grows
// to five while the fifth node cannot call anybody.
func TestAMajorityThatIsLostWhileALearnerCatchesUpCanBeRecovered(t *testing.T) {
	t.Parallel()
	var mute atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if i == 4 && mute.Load() {
				return nil, errors.New("the network is down")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	admin := func(i int) apiconnect.ClusterClient { return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])) }
	connect(t, c.Addrs...).put("key", "value")
	learner := c.AddNode()
	c.AddNode()
	mute.Store(true)
	if _, err := admin(0).SetReplicas(t.Context(), &api.SetReplicas{Replicas: 5}); err != nil {
		t.Fatal(err)
	}
	var leader uint32
	c.Await("a learner that follows a leader", func() bool {
		status, _ := admin(learner).LocalStatus(t.Context(), &api.Empty{})
		for _, r := range status.GetReplicas() {
			if r.Partition == 1 && r.Role == "learner" {
				leader = r.Leader
			}
		}
		return leader != 0
	})

	// The leader survives, and steps down since its followers are gone.
	lost := slices.DeleteFunc([]uint32{1, 2, 3, 5}, func(id uint32) bool { return id == leader })
	for _, id := range lost {
		c.Stop(int(id - 1))
	}
	var err error
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(250 * time.Millisecond) {
		if _, err = admin(int(leader-1)).Recover(t.Context(), &api.Recover{GiveUp: lost, Confirm: true, OperatorTimeMs: nowMs()}); err == nil {
			connect(t, c.Addrs[leader-1]).expect(linearizable, "key", "value")
			return
		}
	}
	t.Fatalf("two minutes after two of the three voters died, the recovery is still refused: %v", err)
}
