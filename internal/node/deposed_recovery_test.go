package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A leader logs a write by itself, and stops. It is the heir when its followers are lost. If they had gone on, and
// another partition has heard from them, its entry may have been replaced. Otherwise it may have been acknowledged.
func TestAnHeirKeepsItsUnconfirmedEntriesUnlessALaterLeaderWasHeardOf(t *testing.T) {
	for want, wentOn := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			c := nodetest.Start(t, nodetest.Options{Nodes: 6, Partitions: 2, Replicas: 3})
			site, other := c.Layout.Owner(0), c.Layout.DataPartitions()[1]
			if slices.ContainsFunc(site.Nodes, other.IsOn) {
				t.Fatalf("the partitions share a node: %v", c.Layout)
			}
			key := "key"
			for i := 0; c.Layout.Owner(api.NameSlot(api.DefaultNamespace, key)) != site; i++ {
				key = fmt.Sprint("key", i)
			}
			addr := c.Layout.Addr(other.Nodes[0])
			client := connect(t, addr)
			heir, followers := logAlone(t, c, client, site, key)
			c.Stop(heir)
			if wentOn {
				for _, i := range followers {
					c.Restart(i)
				}
				// A change of a limit passes from each partition to the next.
				limit := &api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1}
				_, err := client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{{Kind: &api.Effect_SetLimit{SetLimit: limit}}}})
				check(t, err)
				c.Await("the other partition to have the limit", func() bool {
					list, _ := apiconnect.NewLimitsClient(c.Client.At(addr)).List(client.ctx, &api.ListLimits{})
					return len(list.GetLimits()) > 0
				})
				for _, i := range followers {
					c.Stop(i)
				}
			}
			c.Restart(heir)
			wish := &api.Recover{GiveUp: []uint32{uint32(followers[0] + 1), uint32(followers[1] + 1)}, Confirm: true}
			c.Await("a recovery", func() bool {
				wish.OperatorTimeMs = nowMs()
				_, err := apiconnect.NewClusterClient(c.Client.At(addr)).Recover(client.ctx, wish)
				return err == nil
			})
			client.expect(linearizable, key, want)
		})
	}
}

// logAlone stops a partition's followers, and has its leader log the value "unconfirmed". It gives the nodes' indexes.
func logAlone(t *testing.T, c *nodetest.Cluster, through client, p *api.Partition, key string) (leader int, followers []int) {
	return logAloneWith(t, c, through, p, key, func(ctx context.Context, writer client) string {
		put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: []byte("unconfirmed")}}}
		_, _ = writer.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}) // It gets no answer.
		return "unconfirmed"
	})
}

// logAloneWith is logAlone for any write, which gives a text that its entry holds.
func logAloneWith(
	t *testing.T, c *nodetest.Cluster, through client, p *api.Partition, key string, write func(context.Context, client) string,
) (leader int, followers []int) {
	replicaOn := func(i int) *api.ReplicaStatus {
		status, _ := apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])).LocalStatus(t.Context(), &api.Empty{})
		if at := slices.IndexFunc(status.GetReplicas(), func(r *api.ReplicaStatus) bool { return r.Partition == p.Id }); at >= 0 {
			return status.Replicas[at]
		}
		return nil
	}
	for { // The leader may step down before the write reaches it.
		through.put(key, "confirmed")
		c.Await("a leader and two followers", func() bool {
			leader, followers = -1, nil
			for _, id := range p.Nodes {
				if r := replicaOn(int(id - 1)); r.Leads() {
					leader = int(id - 1)
				} else if r.TakesPart() {
					followers = append(followers, int(id-1))
				}
			}
			return leader >= 0 && len(followers) == 2
		})
		writer := connect(t, c.Addrs[leader])
		writer.put(key, "confirmed")
		for _, i := range followers {
			c.Stop(i)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		text := write(ctx, writer)
		cancel()
		writer.Close()
		if logHolds(c.Dir(leader), text) {
			return leader, followers
		}
		for _, i := range followers {
			c.Restart(i)
		}
	}
}

func logHolds(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // Files may come and go meanwhile.
		if filepath.Base(filepath.Dir(path)) == "log" {
			data, _ := os.ReadFile(path)
			found = found || bytes.Contains(data, []byte(text))
		}
		return nil
	})
	return found
}
