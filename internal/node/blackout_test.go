package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// blackout is three nodes, of which two lose power while the third leads.
type blackout struct {
	*nodetest.Cluster
	t      *testing.T
	leader int
	others []int
	// hung and full are the indexes of the nodes whose disks are so, plus one.
	hung, full atomic.Int32
}

func newBlackout(t *testing.T) *blackout {
	o := &blackout{t: t}
	o.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
			for op.Kind == errorfs.OpFileWriteAt && o.hung.Load() == int32(i+1) {
				time.Sleep(time.Millisecond)
				err = syscall.EIO
			}
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && o.full.Load() == int32(i+1) {
				err = syscall.ENOSPC
			}
			return err
		}))
	}})
	t.Cleanup(func() { o.hung.Store(0) })
	connect(t, o.Addrs...).put("key", "acknowledged")
	o.Await("all to take part", func() bool {
		o.leader = slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return o.replica(i, 1).Leads() })
		return o.leader >= 0 && !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
			return !o.replica(i, 0).TakesPart() || !o.replica(i, 1).TakesPart()
		})
	})
	o.others = slices.Delete([]int{0, 1, 2}, o.leader, o.leader+1)
	return o
}

func (o *blackout) admin(i int) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(o.Client.At(o.Addrs[i]))
}

func (o *blackout) replica(i int, partition uint32) *api.ReplicaStatus {
	status, _ := o.admin(i).LocalStatus(o.t.Context(), &api.Empty{})
	for _, r := range status.GetReplicas() {
		if r.Partition == partition {
			return r
		}
	}
	return new(api.ReplicaStatus)
}

func (o *blackout) cutPower(nodes ...int) {
	for _, i := range nodes {
		o.Stop(i)
		for _, note := range sure(filepath.Glob(filepath.Join(o.WitnessDir, fmt.Sprintf("*-%d-*", i+1)))) {
			_ = os.Remove(note)
		}
	}
}

// newBlackoutWithLoneEntry leaves the former leader alone, with an entry that no other has. If hang is set, its disk hangs.
// A leader may step down before the write comes, and then the story begins again with another cluster.
func newBlackoutWithLoneEntry(t *testing.T, hang bool) *blackout {
	for range 10 {
		o := newBlackout(t)
		c := connect(t, o.Addrs[o.leader])
		c.put("key", "acknowledged")
		o.cutPower(o.others...)
		if hang {
			o.hung.Store(int32(o.leader + 1))
		}
		ctx, cancel := context.WithCancel(c.ctx)
		var writing sync.WaitGroup
		writing.Go(func() {
			put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "other"}}}
			_, _ = c.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}})
		})
		var former *api.ReplicaStatus
		o.Await("the leader to step down", func() bool {
			former = o.replica(o.leader, 1)
			return former.Holding != nil && !former.Leads()
		})
		cancel()
		writing.Wait()
		if former.Holding.Unconfirmed > 0 {
			return o
		}
		o.hung.Store(0)
		o.Stop(o.leader)
	}
	t.Fatal("ten leaders have stepped down before a write came")
	return nil
}

// restartAndHear returns when the nodes have had the former leader's report.
func (o *blackout) restartAndHear(nodes ...int) {
	for _, i := range nodes {
		o.Restart(i)
	}
	for _, i := range nodes {
		o.Await("the former leader's report", func() bool {
			r := o.replica(i, 1)
			resumed := r.Role != "unproven" || strings.Contains(r.Problem, "waiting to catch up")
			// A replica can resume only once it has heard from both of its peers.
			return r.Holding != nil && (resumed || len(nodes) == 1 && !slices.Contains(r.Awaited, uint32(o.leader+1)))
		})
	}
}

// followRunbook does what docs/recovery.md says under "After a power cut", unless the group has gone on by itself.
func (o *blackout) followRunbook() {
	o.t.Helper()
	leads := func() bool { return slices.ContainsFunc(o.others, func(i int) bool { return o.replica(i, 1).Leads() }) }
	var err error
	for began, vouched := time.Now(), false; !leads(); time.Sleep(500 * time.Millisecond) {
		if !vouched && time.Since(began) > 3*time.Second {
			var done *api.Standstill
			done, err = o.admin(o.others[0]).VouchAll(o.t.Context(), &api.VouchAll{Without: []uint32{uint32(o.leader + 1)}, OperatorTimeMs: nowMs()})
			vouched = slices.ContainsFunc(done.GetGroups(), func(g *api.WaitingGroup) bool { return g.Partition == 1 })
		}
		if time.Since(began) > 2*time.Minute {
			var problems []string
			for _, i := range o.others {
				problems = append(problems, fmt.Sprintf("node %d: %s", i+1, o.replica(i, 1).Problem))
			}
			o.t.Fatalf("two sound nodes of three have no leader after two minutes\nvouch --all: %v\n%s", err, strings.Join(problems, "\n"))
		}
	}
	connect(o.t, o.Addrs[o.others[0]]).expect(linearizable, "key", "acknowledged")
}

func TestAStandstillForANodeThatAnsweredOnceEndsWithAVouch(t *testing.T) {
	t.Parallel()
	t.Run("both have heard from it", func(t *testing.T) {
		t.Parallel()
		o := newBlackoutWithLoneEntry(t, true) // The hang only keeps it from being elected before it dies.
		o.restartAndHear(o.others...)
		time.AfterFunc(time.Second, func() { o.hung.Store(0) })
		o.Stop(o.leader)
		o.followRunbook()
	})
	t.Run("one has heard from it", func(t *testing.T) {
		t.Parallel()
		o := newBlackoutWithLoneEntry(t, false)
		o.restartAndHear(o.others[0])
		o.Stop(o.leader)
		o.Restart(o.others[1])
		o.followRunbook()
	})
}

func TestAStandstillForAClosedReplicaEndsWithAVouch(t *testing.T) {
	t.Parallel()
	o := newBlackout(t)
	o.cutPower(0, 1, 2)
	o.full.Store(int32(o.leader + 1))
	for i := range 3 {
		o.Restart(i)
	}
	o.followRunbook()
}
