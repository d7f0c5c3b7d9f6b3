package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A leader logs a write by itself, and stops. Its followers may then go on, so that another partition hears from them.
// All three lose power, and one follower stays down. A vouch must not bring back the write if they had replaced it.
func TestAVouchIsRefusedOnlyIfALaterLeaderWasHeardOf(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		wentOn, oldDisk, allReboot, comesBack bool
		want                                  string
	}{
		"an old disk":                         {wentOn: true, oldDisk: true, want: "confirmed"},
		"an old disk, and every node reboots": {wentOn: true, oldDisk: true, allReboot: true, want: "confirmed"},
		"an old disk, and the node returns":   {wentOn: true, oldDisk: true, comesBack: true, want: "later"},
		"current disks":                       {wentOn: true, want: "later"},
		"no later leader":                     {want: "unconfirmed"},
	} {
		t.Run(name, func(t *testing.T) {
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
			client, admin := connect(t, addr), apiconnect.NewClusterClient(c.Client.At(addr))
			deposed, followers := logAlone(t, c, client, site, key)
			c.Stop(deposed)
			survivor, silent := followers[0], followers[1]
			old := filepath.Join(t.TempDir(), "old")
			check(t, os.CopyFS(old, os.DirFS(c.Dir(survivor))))
			if story.wentOn {
				c.Restart(survivor)
				c.Restart(silent)
				client.put(key, "later")
				sendToAllPartitions(t, c, client, addr)
				c.Stop(survivor)
				c.Stop(silent)
			}
			if story.oldDisk {
				check(t, errors.Join(os.RemoveAll(c.Dir(survivor)), os.Rename(old, c.Dir(survivor))))
			}
			rebooted := []int{deposed, survivor}
			if story.allReboot {
				for _, id := range other.Nodes {
					c.Stop(int(id - 1))
					rebooted = append(rebooted, int(id-1))
				}
			}
			for _, i := range append(rebooted, silent) {
				for _, note := range sure(filepath.Glob(filepath.Join(c.WitnessDir, fmt.Sprintf("*-%d-*", i+1)))) {
					check(t, os.Remove(note))
				}
			}
			for _, i := range rebooted {
				c.Restart(i)
			}

			var status *api.ClusterStatus
			leads := func(p uint32) bool {
				return slices.ContainsFunc(status.GetNodes(), func(n *api.NodeStatus) bool {
					return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == p && r.Leads() })
				})
			}
			waits := func() bool {
				return slices.ContainsFunc(status.GetStandstill().GetGroups(), func(g *api.WaitingGroup) bool { return g.Partition == site.Id })
			}
			needsRecovery := func() bool {
				return slices.ContainsFunc(status.GetNodes()[deposed].Replicas, func(r *api.ReplicaStatus) bool {
					return r.Partition == site.Id && strings.Contains(r.Problem, "cluster recover")
				})
			}
			c.Await("the status to name a way out", func() bool {
				if status, _ = admin.Status(t.Context(), &api.Empty{}); !leads(other.Id) {
					return false
				}
				open := func(i int) bool {
					return slices.ContainsFunc(status.Nodes[i].Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == site.Id && r.Holding != nil })
				}
				return open(deposed) && open(survivor) && (waits() || needsRecovery())
			})
			if waits() == story.oldDisk || needsRecovery() != story.oldDisk {
				t.Errorf("the status names a vouch: %v, and a recovery: %v", waits(), needsRecovery())
			}

			without := []uint32{uint32(silent + 1)}
			if story.oldDisk {
				for i, vouch := range map[int]*api.Vouch{deposed: {}, survivor: {Partition: &site.Id}} {
					vouch.OperatorTimeMs = nowMs()
					_, err := apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])).Vouch(t.Context(), vouch)
					if err == nil || !strings.Contains(err.Error(), "cluster recover") {
						t.Errorf("a vouch for node %d: %v", i+1, err)
					}
				}
			} else if _, err := admin.Recover(t.Context(), &api.Recover{GiveUp: without}); err == nil {
				t.Error("a recovery is offered where a vouch loses nothing")
			}
			if story.comesBack {
				c.Restart(silent)
			}
			// The operator tries both ways out. Only the right one may do anything for the site.
			c.Await("the site to have a leader", func() bool {
				if !story.comesBack {
					_, _ = admin.VouchAll(t.Context(), &api.VouchAll{Without: without, OperatorTimeMs: nowMs()})
					_, _ = admin.Recover(t.Context(), &api.Recover{GiveUp: without, Confirm: true, OperatorTimeMs: nowMs()})
				}
				status, _ = admin.Status(t.Context(), &api.Empty{})
				return leads(site.Id)
			})
			client.expect(linearizable, key, story.want)
			if recovered := status.Layout.Partition(site.Id).Recoveries > 0; recovered != (story.oldDisk && !story.comesBack) {
				t.Errorf("the site has been recovered: %v", recovered)
			}
		})
	}
}

// sendToAllPartitions returns when the partition at addr has had a message from the first.
func sendToAllPartitions(t *testing.T, c *nodetest.Cluster, client client, addr string) {
	// A change of a limit passes from each partition to the next.
	limit := &api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 1}
	_, err := client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{{Kind: &api.Effect_SetLimit{SetLimit: limit}}}})
	check(t, err)
	c.Await("the other partition to have the limit", func() bool {
		list, _ := apiconnect.NewLimitsClient(c.Client.At(addr)).List(client.ctx, &api.ListLimits{})
		return len(list.GetLimits()) > 0
	})
}
