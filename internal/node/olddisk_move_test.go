package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// newMovedCluster has both groups leave some of nodes 1 to 3, and then cuts the power of all. Nodes 1 and 2 get disks from before the move.
func newMovedCluster(t *testing.T, nodes int, drained ...uint32) *blackout {
	o := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: nodes})}
	sure(o.admin(0).Configure(t.Context(), &api.Configure{BalanceAfterMs: new(int64(0))}))
	connect(t, o.Addrs...).put("key", "early")
	copies := []string{filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")}
	for i, old := range copies {
		o.Stop(i)
		if err := os.CopyFS(old, os.DirFS(o.Dir(i))); err != nil {
			t.Fatal(err)
		}
		o.Restart(i)
		o.Await("the node to take part", func() bool { return o.replica(i, 0).TakesPart() && o.replica(i, 1).TakesPart() })
	}
	for _, id := range drained {
		sure(o.admin(nodes-1).SetDuty(t.Context(), &api.SetDuty{Node: id, Duty: api.Duty_DUTY_DRAIN}))
		o.Await("the drain", func() bool {
			return len(sure(filepath.Glob(filepath.Join(o.Dir(int(id-1)), "partition-*")))) == 0 && len(o.Node(nodes-1).Layout().PartitionsOn(id)) == 0
		})
	}
	for i := range nodes {
		o.cutPower(i)
	}
	for i, old := range copies {
		if err := errors.Join(os.RemoveAll(o.Dir(i)), os.Rename(old, o.Dir(i))); err != nil {
			t.Fatal(err)
		}
	}
	return o
}

func (o *blackout) divergence(i int) string {
	status, _ := o.admin(i).LocalStatus(o.t.Context(), &api.Empty{})
	return status.GetDivergence()
}

// vouchForBothGroups gives the nodes that the status has named.
func (o *blackout) vouchForBothGroups() (silent []uint32) {
	o.Await("both groups to wait, with both of their replicas", func() bool {
		status, _ := o.admin(0).Status(o.t.Context(), &api.Empty{})
		silent = status.GetStandstill().GetSilent()
		groups := status.GetStandstill().GetGroups()
		return len(groups) == 2 && len(groups[0].Waiting) == 2 && len(groups[1].Waiting) == 2
	})
	o.Await("the vouch", func() bool {
		_, err := o.admin(0).VouchAll(o.t.Context(), &api.VouchAll{Without: silent, OperatorTimeMs: nowMs()})
		return err == nil
	})
	return silent
}

func TestAVouchThatGivesUpAMoveBeginsAnotherHistory(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 5, 1, 2)
	o.Restart(0)
	o.Restart(1)
	before := max(o.Node(0).Layout().Version, o.Node(1).Layout().Version)
	o.vouchForBothGroups()
	client := connect(t, o.Addrs[:2]...)
	client.put("key", "after the vouch")
	o.Await("a new timeline", func() bool { return min(o.Node(0).Layout().Version, o.Node(1).Layout().Version) > before })
	for i := 2; i < 5; i++ {
		o.Restart(i)
	}
	o.Await("both sides to report two histories", func() bool { return o.divergence(0) != "" && o.divergence(4) != "" })
	client.expect(linearizable, "key", "after the vouch")
}

// The directory is not vouched for, so no layout tells of the vouch.
func TestAReplicaThatWasVouchedForAfterItsGroupHadMovedIsNotDeleted(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 5, 1, 2)
	o.Restart(0)
	o.Restart(1)
	for i := range 2 {
		o.Await("the vouch", func() bool {
			_, err := o.admin(i).Vouch(t.Context(), &api.Vouch{Partition: new(uint32(1)), OperatorTimeMs: nowMs()})
			return err == nil
		})
	}
	connect(t, o.Addrs[:2]...).put("key", "after the vouch")
	for i := 2; i < 5; i++ {
		o.Restart(i)
	}
	for i := range 2 {
		o.Await("the replica to go", func() bool { return len(sure(filepath.Glob(filepath.Join(o.Dir(i), "partition-1")))) == 0 })
		kept := sure(filepath.Glob(filepath.Join(o.Dir(i), "diverged-partition-1-*")))
		if len(kept) != 1 {
			t.Fatalf("node %d has kept %q", i+1, kept)
		}
		o.Await("the node to name the folder", func() bool { return strings.Contains(o.divergence(i), filepath.Base(kept[0])) })
		if err := os.RemoveAll(kept[0]); err != nil {
			t.Fatal(err)
		}
		o.Await("the report to end", func() bool { return o.divergence(i) == "" })
	}
}

func TestDisksFromBeforeAMoveCanBeVouchedForBesideTheNodeThatLeft(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 4, 3)
	for i := range 3 {
		o.Restart(i)
	}
	if silent := o.vouchForBothGroups(); !slices.Contains(silent, 4) {
		t.Fatalf("the status says that nodes %v may hold newer writes", silent)
	}
	connect(t, o.Addrs[:2]...).put("key", "after the vouch")
}

func TestANodeThatJoinedInAMoveWhichAVouchGaveUpIsRebuilt(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 4, 3)
	for i := range 3 {
		o.Restart(i)
	}
	o.vouchForBothGroups()
	client := connect(t, o.Addrs[:2]...)
	client.put("key", "after the vouch")
	o.Restart(3)
	o.Await("node 4 to vote", func() bool { return o.replica(3, 0).TakesPart() && o.replica(3, 1).TakesPart() })
	o.Await("the groups to arrive", func() bool {
		return !slices.ContainsFunc(o.Node(0).Layout().Partitions, func(p *api.Partition) bool { return o.replica(3, p.Id).Placed < p.Placed })
	})
	o.Stop(0)
	connect(t, o.Addrs[1], o.Addrs[3]).expect(linearizable, "key", "after the vouch")
}

// Of the two nodes that were vouched for, one has left by the layout that the others bring back. The other has all that was written since.
func TestAGroupThatALayoutTakesAVouchedVoterFromCanBeRecovered(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 4, 1)
	o.Restart(0)
	o.Restart(1)
	for i := range 2 {
		o.Await("the vouch", func() bool {
			_, err := o.admin(i).Vouch(t.Context(), &api.Vouch{Partition: new(uint32(1)), OperatorTimeMs: nowMs()})
			return err == nil
		})
	}
	connect(t, o.Addrs[:2]...).put("key", "after the vouch")
	o.Restart(2)
	o.Await("node 1 to stop its replica", func() bool { return o.replica(0, 1).Role == "" })
	o.Restart(3)
	client := connect(t, o.Addrs[1])
	o.Await("an answer, after a recovery if that is needed", func() bool {
		_, _ = o.admin(3).Recover(t.Context(), &api.Recover{Confirm: true, OperatorTimeMs: nowMs()})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}})
		return err == nil
	})
	client.expect(linearizable, "key", "after the vouch")
}

func TestAGroupThatALayoutTakesAVouchedVoterFromGoesOnByItself(t *testing.T) {
	t.Parallel()
	o := newMovedCluster(t, 4, 1)
	o.Restart(0)
	o.Restart(1)
	for i := range 2 {
		o.Await("the vouch", func() bool {
			_, err := o.admin(i).Vouch(t.Context(), &api.Vouch{Partition: new(uint32(1)), OperatorTimeMs: nowMs()})
			return err == nil
		})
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
	o.Await("node 1 to delete its replica", func() bool { return len(sure(filepath.Glob(filepath.Join(o.Dir(0), "*partition-1*")))) == 0 })
	o.Await("nodes 3 and 4 to vote", func() bool { return o.replica(2, 1).TakesPart() && o.replica(3, 1).TakesPart() })
	o.Stop(1)
	connect(t, o.Addrs[2:]...).expect(linearizable, "key", "after the vouch")
}

// The node stops while the directory has no leader, and so before it can have written anything.
func TestTheTimelineAfterAVouchIsBegunThoughTheNodeHasRestarted(t *testing.T) {
	t.Parallel()
	o := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3})}
	o.Stop(1)
	o.Stop(2)
	sure(o.admin(0).Vouch(t.Context(), &api.Vouch{Partition: new(uint32(0)), OperatorTimeMs: nowMs()}))
	before := o.Node(0).Layout()
	o.Stop(0)
	for i := range 3 {
		o.Restart(i)
	}
	o.Await("a new timeline", func() bool { return o.Node(1).Layout().Timeline != before.Timeline })
}
