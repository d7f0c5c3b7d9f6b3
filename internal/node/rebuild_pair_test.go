package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A recovery that leaves two of four nodes also leaves groups of two voters, until a node is added. Such a group needs both.
func TestAScrubDoesNotCostAGroupOfTwoItsMajority(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Partitions: 4, Configure: func(_ int, cfg *node.Config) { cfg.ScrubEvery = time.Second }})
	admin := func(i int) apiconnect.ClusterClient { return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])) }
	pair := c.Layout.Partitions[slices.IndexFunc(c.Layout.DataPartitions(), func(p *api.Partition) bool { return p.IsOn(1) && p.IsOn(2) })]
	key := "key"
	for c.Layout.Owner(api.NameSlot(api.DefaultNamespace, key)).Id != pair.Id {
		key += "x"
	}
	c.Stop(2)
	c.Stop(3)
	c.Await("the recovery", func() bool {
		_, err := admin(0).Recover(t.Context(), &api.Recover{GiveUp: []uint32{3, 4}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	c.Await("the group to arrive on two nodes", func() bool {
		p := c.Node(0).Layout().Partition(pair.Id)
		return len(p.Nodes) == 2 && len(p.Arriving) == 0
	})
	client := connect(t, c.Addrs[0])
	client.put(key, "before")

	// Nothing reads this file while the replica is open, so only a scrub finds the damage.
	manifests, _ := filepath.Glob(filepath.Join(c.Dir(1), fmt.Sprint("partition-", pair.Id), "member-*", "log", "manifest"))
	var damaged []byte
	keepDamaged := func() { // The log may replace the file before a scrub has read it.
		file := sure(os.OpenFile(manifests[0], os.O_RDWR, 0))
		defer file.Close()
		if data := sure(io.ReadAll(file)); !bytes.Equal(data, damaged) {
			data[20] ^= 1
			sure(file.WriteAt(data, 0))
			damaged = data
		}
	}
	// The leader scrubs all the time, so the damaged replica finds it whole at every look from its second on.
	var found time.Time
	c.Await("the damage to be known for three looks", func() bool {
		if found.IsZero() {
			keepDamaged()
		}
		status, _ := admin(1).LocalStatus(t.Context(), &api.Empty{})
		noticed := func(r *api.ReplicaStatus) bool {
			return r.Partition == pair.Id && (r.Damage != "" || r.Role == "joining")
		}
		if found.IsZero() && slices.ContainsFunc(status.GetReplicas(), noticed) {
			found = time.Now()
		}
		return !found.IsZero() && time.Since(found) > 5*time.Second
	})

	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: []byte("after")}}}
	if _, err := client.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err != nil {
		for i := range 2 {
			status, _ := admin(i).LocalStatus(t.Context(), &api.Empty{})
			for _, r := range status.GetReplicas() {
				if r.Partition == pair.Id {
					t.Logf("node %d is a %s: %s", i+1, r.Role, r.Problem)
				}
			}
		}
		t.Fatalf("partition %d no longer serves: %v", pair.Id, err)
	}
}
