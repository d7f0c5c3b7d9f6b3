package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// overtaken is a site whose leader has logged a write by itself. Its followers have replaced that, and home has heard from them.
// All three are stopped. Nodes are named by their indexes.
type overtaken struct {
	*blackout
	site, home *api.Partition
	key        string
	client     client
	deposed    int
	followers  []int
	oldDisks   map[int]string
	// opening holds up home's replicas when they open their logs, until it is closed.
	opening atomic.Pointer[chan struct{}]
}

// The old disks are from when the leader logged its write. With quiet, they are from an earlier time when all was confirmed.
func newOvertaken(t *testing.T, quiet bool) *overtaken {
	o := &overtaken{blackout: &blackout{t: t}, key: "key", oldDisks: map[int]string{}}
	o.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 6, Partitions: 2, Replicas: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if gate := o.opening.Load(); gate != nil && strings.Contains(op.Path, fmt.Sprintf("partition-%d/", o.home.Id)) && strings.Contains(op.Path, "/log/") {
				<-*gate
			}
			return nil
		}))
	}})
	o.site, o.home = o.Layout.Owner(0), o.Layout.DataPartitions()[1]
	if slices.ContainsFunc(o.site.Nodes, o.home.IsOn) {
		t.Fatalf("the partitions share a node: %v", o.Layout)
	}
	for i := 0; o.Layout.Owner(api.NameSlot(api.DefaultNamespace, o.key)) != o.site; i++ {
		o.key = fmt.Sprint("key", i)
	}
	o.client = connect(t, o.Addrs[o.atHome()])
	keepDisk := func(i int) {
		o.oldDisks[i] = filepath.Join(t.TempDir(), "old")
		check(t, os.CopyFS(o.oldDisks[i], os.DirFS(o.Dir(i))))
	}
	for _, id := range o.site.Nodes {
		if i := int(id - 1); quiet {
			o.Stop(i) // A log notes a commit only with an entry, so its last must arrive committed.
			o.client.put(o.key, "confirmed")
			o.Restart(i)
			o.Await("all to be confirmed", func() bool {
				r := o.replica(i, o.site.Id)
				return r.TakesPart() && r.Leader != 0 && r.AppliedIndex >= o.replica(int(r.Leader-1), o.site.Id).CommitIndex && r.Holding.GetUnconfirmed() == 0
			})
			o.Stop(i)
			keepDisk(i)
			o.Restart(i)
		}
	}
	o.deposed, o.followers = logAlone(t, o.Cluster, o.client, o.site, o.key)
	o.Stop(o.deposed)
	for _, i := range o.followers {
		if !quiet {
			keepDisk(i)
		}
		o.Restart(i)
	}
	o.client.put(o.key, "later")
	sendToAllPartitions(t, o.Cluster, o.client, o.Addrs[o.atHome()])
	for _, i := range o.followers {
		o.Stop(i)
	}
	return o
}

func (o *overtaken) atHome() int { return int(o.home.Nodes[0] - 1) }

func (o *overtaken) putBack(i int) {
	check(o.t, errors.Join(os.RemoveAll(o.Dir(i)), os.Rename(o.oldDisks[i], o.Dir(i))))
}

// reboot is for nodes that are stopped. It returns once their replicas of the site are open.
func (o *overtaken) reboot(nodes ...int) {
	for _, i := range nodes {
		for _, note := range sure(filepath.Glob(filepath.Join(o.WitnessDir, fmt.Sprintf("*-%d-%d", i+1, o.site.Id)))) {
			check(o.t, os.Remove(note))
		}
	}
	o.restart(nodes...)
}

func (o *overtaken) restart(nodes ...int) {
	for _, i := range nodes {
		o.Restart(i)
		o.Await("the site's replica to open", func() bool { return o.replica(i, o.site.Id).Holding != nil })
	}
}

// restartHomeSlowly leaves all of home's replicas opening.
func (o *overtaken) restartHomeSlowly() (open func()) {
	for _, id := range o.home.Nodes {
		o.Stop(int(id - 1))
	}
	gate := make(chan struct{})
	o.opening.Store(&gate)
	open = sync.OnceFunc(func() { close(gate) })
	o.t.Cleanup(open)
	for _, id := range o.home.Nodes {
		o.Restart(int(id - 1))
		o.Await("home's replica to begin opening", func() bool { return o.replica(int(id-1), o.home.Id).Problem == "starting" })
	}
	return open
}

func (o *overtaken) vouch(ctx context.Context, i int) error {
	_, err := o.admin(i).Vouch(ctx, &api.Vouch{Partition: &o.site.Id, OperatorTimeMs: nowMs()})
	return err
}

func (o *overtaken) wantVouchRefused(i int) {
	o.t.Helper()
	if err := o.vouch(o.t.Context(), i); err == nil || !strings.Contains(err.Error(), "cluster recover") {
		o.t.Errorf("a vouch for node %d: %v", i+1, err)
	}
}

func (o *overtaken) siteIsLed() bool {
	status, _ := o.admin(o.atHome()).Status(o.t.Context(), &api.Empty{})
	return slices.ContainsFunc(status.GetNodes(), func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == o.site.Id && r.Leads() })
	})
}

// goOnWithout has the operator try both ways out. The replaced write must not come back.
func (o *overtaken) goOnWithout(silent ...int) {
	var without []uint32
	for _, i := range silent {
		without = append(without, uint32(i+1))
	}
	o.Await("the site to have a leader", func() bool {
		_, _ = o.admin(o.atHome()).VouchAll(o.t.Context(), &api.VouchAll{Without: without, OperatorTimeMs: nowMs()})
		_, _ = o.admin(o.atHome()).Recover(o.t.Context(), &api.Recover{GiveUp: without, Confirm: true, OperatorTimeMs: nowMs()})
		return o.siteIsLed()
	})
	o.client.expect(linearizable, o.key, "confirmed")
}

func TestAVouchWaitsForReplicasThatAreStillOpening(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, false)
	open := o.restartHomeSlowly()
	o.putBack(o.followers[0])
	o.reboot(o.deposed, o.followers[0])
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if o.vouch(ctx, o.deposed) == nil {
		t.Error("the vouch has not waited")
	}
	open()
	o.wantVouchRefused(o.deposed)
	o.goOnWithout(o.followers[1])
}

// The deposed leader has not rebooted, so once it is back it needs only the old disk's vote.
func TestAVouchForAnOldDiskAloneIsRefusedIfALaterLeaderWasHeardOf(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, true)
	old := o.followers[0]
	o.putBack(old)
	o.reboot(old)
	o.wantVouchRefused(old)
	o.restart(o.deposed)
	o.goOnWithout(o.followers[1])
}

// No node has rebooted, so both followers know that their disks are old, and wait for an operator.
func TestAVouchIsRefusedIfAllAnswerAndMostDisksAreFromBeforeALaterLeader(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, false)
	for _, i := range o.followers {
		o.putBack(i)
	}
	o.restart(append(o.followers, o.deposed)...)
	for _, i := range o.followers {
		o.wantVouchRefused(i)
		_, _ = o.admin(i).Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()}) // This holds for the directory, which the recovery needs.
	}
	o.goOnWithout()
}

// The followers have gone on after a vouch of their own too, and home has heard from both eras.
func TestAMessageFromALaterEraHidesNoLaterLeader(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, false)
	o.reboot(o.followers...)
	for _, i := range o.followers {
		check(t, o.vouch(t.Context(), i))
	}
	limit := &api.Limit{Scope: &api.LimitScope{Queue: "another"}, Concurrency: 1}
	sure(o.client.Do(o.client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{{Kind: &api.Effect_SetLimit{SetLimit: limit}}}}))
	o.Await("home to have both limits", func() bool {
		list, _ := apiconnect.NewLimitsClient(o.Client.At(o.Addrs[o.atHome()])).List(o.client.ctx, &api.ListLimits{})
		return len(list.GetLimits()) == 2
	})
	for _, i := range o.followers {
		o.Stop(i)
	}
	o.putBack(o.followers[0])
	o.reboot(o.deposed, o.followers[0])
	o.wantVouchRefused(o.deposed)
	o.goOnWithout(o.followers[1])
}

// The old disks have no unconfirmed entry, but the deposed leader could return with its own before they have elected one of themselves.
func TestAVouchForAMajorityOfOldDisksIsRefusedIfALaterLeaderWasHeardOf(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, true)
	for _, i := range o.followers {
		o.putBack(i)
	}
	o.reboot(o.followers...)
	for _, i := range o.followers {
		o.wantVouchRefused(i)
	}
	o.goOnWithout(o.deposed)
}

// The followers went on only after a vouch of their own, so home has heard nothing later in the deposed leader's era.
func TestAVouchIsRefusedIfALaterLeaderWasHeardOfOnlyInALaterEra(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, false, false)
	survivor := s.followers[0]
	s.oldDisks = map[int]string{survivor: filepath.Join(t.TempDir(), "old")}
	check(t, os.CopyFS(s.oldDisks[survivor], os.DirFS(s.Dir(survivor))))
	s.eachAtHome(s.Restart)
	s.reboot(s.followers...)
	for _, i := range s.followers {
		check(t, s.vouch(t.Context(), i))
	}
	sendToAllPartitions(t, s.Cluster, s.client, s.Addrs[s.atHome()])
	for _, i := range s.followers {
		s.Stop(i)
	}
	s.putBack(survivor)
	s.reboot(s.deposed, survivor)
	s.wantVouchRefused(s.deposed)
}
