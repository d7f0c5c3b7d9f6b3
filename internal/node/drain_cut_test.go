package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// One link is cut, between a leader and one of its followers. All other nodes reach both.
func TestALeaderThatHasLostTheLinkToOneFollowerCanBeDrained(t *testing.T) {
	t.Parallel()
	c := newGrayCluster(t, false)
	hosts := c.Layout.Partition(1).Nodes
	admin := func(id uint32) apiconnect.ClusterClient {
		return apiconnect.NewClusterClient(c.Client.At(c.Addrs[id-1]))
	}
	replicaOn := func(id uint32) *api.ReplicaStatus {
		status, _ := admin(id).LocalStatus(t.Context(), &api.Empty{})
		for _, r := range status.GetReplicas() {
			if r.Partition == 1 {
				return r
			}
		}
		return nil
	}
	var leader uint32
	c.Await("a leader", func() bool {
		leader = replicaOn(hosts[0]).GetLeader()
		return leader != 0
	})
	followers := slices.DeleteFunc(slices.Clone(hosts), func(id uint32) bool { return id == leader })
	cutOff, between := followers[0], followers[1]

	c.cut.Store(&[2]uint32{leader, cutOff})
	defer c.cut.Store(new([2]uint32))
	client := connect(t, c.Addrs[between-1])
	for i := range 50 {
		client.put("key", fmt.Sprint(i))
		time.Sleep(100 * time.Millisecond)
	}
	if _, err := admin(between).SetDuty(t.Context(), &api.SetDuty{Node: leader, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); len(c.Node(int(between-1)).Layout().PartitionsOn(leader)) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 75*time.Second { // longer than the balancer waits
			left, _ := admin(between).ListOperations(t.Context(), &api.Empty{})
			t.Fatalf("the drain has not ended after 75 s, and node %d is a %s: %v", leader, replicaOn(leader).GetRole(), left.GetOperations())
		}
	}
}
