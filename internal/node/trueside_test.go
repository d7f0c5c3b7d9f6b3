//go:build open

package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// This is the case of docs/guarantees.md: a folder from before the cluster grew is put back with its flags, and starts first after a power cut.
func TestTheTrueSideGoesOnOnceItHasReachedANodeWithAnotherHistory(t *testing.T) {
	for _, disk := range []string{"old", "empty"} { // With an empty disk, the first node has just as little to tell.
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			alone := false
			c := nodetest.Start(t, nodetest.Options{Configure: func(i int, cfg *node.Config) {
				if i == 0 && alone {
					cfg.Join = nil
				}
			}})
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			keys := func(i int) apiconnect.KeysClient { return apiconnect.NewKeysClient(c.Client.At(c.Addrs[i])) }
			admin := func(i int) apiconnect.ClusterClient { return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])) }
			put := func(i int, value string) {
				c.Await("a write", func() bool {
					_, err := keys(i).Put(t.Context(), &api.Put{Key: "k", Value: []byte(value)})
					return err == nil
				})
			}
			put(0, "day 1")
			c.Stop(0)
			old := filepath.Join(t.TempDir(), "old")
			check(os.CopyFS(old, os.DirFS(c.Dir(0))))
			c.Restart(0)
			c.AddNode()
			c.AddNode()
			c.Await("three replicas", func() bool {
				_, err := admin(0).SetReplicas(t.Context(), &api.SetReplicas{Replicas: 3})
				return err == nil
			})
			c.Await("the new replicas", func() bool {
				list, err := admin(0).ListOperations(t.Context(), &api.Empty{})
				return err == nil && len(list.Operations) == 0
			})
			put(0, "day 2")
			time.Sleep(2 * time.Second) // Nodes rest between two savings of the layout.

			// The power is cut, and with it goes the machines' memory.
			for i := range c.Addrs {
				c.Stop(i)
			}
			notes, _ := filepath.Glob(filepath.Join(c.WitnessDir, "*"))
			for _, note := range notes {
				check(os.RemoveAll(note))
			}
			check(os.RemoveAll(c.Dir(0)))
			if alone = disk == "old"; alone {
				check(os.Rename(old, c.Dir(0)))
			}
			c.Restart(0)
			if alone {
				time.Sleep(4 * time.Second) // It may go on by itself meanwhile.
			}
			c.Restart(1)
			c.Restart(2)

			var got *api.KeyValue
			var err error
			for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(100 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				got, err = keys(1).Get(ctx, &api.Get{Key: "k"})
				cancel()
				if err == nil {
					break
				}
			}
			if string(got.GetValue()) != "day 2" {
				status, _ := admin(1).Status(t.Context(), &api.Empty{})
				for _, n := range status.GetNodes() {
					t.Logf("node %d: %s", n.Node.GetId(), n.Divergence)
					for _, r := range n.Replicas {
						t.Logf("  partition %d: %s", r.Partition, r.Problem)
					}
				}
				t.Logf("what `vouch --all` would let go on: %v", status.GetStandstill())
				t.Fatalf("all nodes are up, two of three have the true history, and a read gives %q, %v", got.GetValue(), err)
			}
		})
	}
}
