package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAnAddedNodeTakesOverAndCanBeHarmed(t *testing.T) {
	l := newLab(t, true)
	added, err := l.AddNode(l.ctx, "")
	l.check(err)
	gone := l.Nodes[0]
	_, err = added.Admin.SetDuty(l.ctx, &api.SetDuty{Node: gone.ID(), Duty: api.Duty_DUTY_REMOVE})
	l.check(err)
	for gone.Up() {
		l.add()
	}
	l.check(l.Crash(), l.AwaitHealthy(l.ctx))
	if members := l.Members(); !slices.Equal(members, []*cluster.Node{l.Nodes[1], l.Nodes[2], added}) {
		t.Fatalf("the members are %v", l.Addrs())
	}

	heal, err := l.Partition(l.ctx, []*cluster.Node{added}, l.All())
	l.check(err)
	for l.add(); l.Replicas(l.ctx, 1)[added].GetProblem() == ""; {
		l.add()
	}
	l.check(heal(l.ctx))
	_, err = added.PowerOff(l.ctx)
	l.check(err, added.Start(l.ctx), l.AwaitCaughtUp(l.ctx))
	l.add()
}

func TestAClusterHasNotCaughtUpWhileANodeIsDown(t *testing.T) {
	l := newLab(t, false)
	l.check(l.Nodes[1].Terminate())
	short, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	if err := l.AwaitCaughtUp(short); err == nil {
		t.Fatal("the cluster counts as caught up without one of its nodes")
	}
	l.check(l.Nodes[1].Start(l.ctx), l.AwaitCaughtUp(l.ctx))
}

func TestPartitionsServeAndLayoutsSpreadWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	l := &lab{Cluster: clustertest.Start(t, cluster.Options{Nodes: 6, Partitions: 2}), t: t}
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	directory, others := l.Hosts(0), l.Hosts(2)
	if slices.ContainsFunc(directory, func(n *cluster.Node) bool { return slices.Contains(others, n) }) {
		t.Fatal("partition 2 shares nodes with the directory")
	}
	name := 0
	for l.Layout.Owner(api.NameSlot(api.DefaultNamespace, fmt.Sprint(name))).Id != 2 {
		name++
	}
	addThrough := func(n *cluster.Node) {
		t.Helper()
		client, err := keelson.Connect(l.ctx, keelson.Options{Addr: n.Addr})
		l.check(err)
		defer client.Close()
		got, err := keelson.NewCounters("").Add(l.ctx, client, fmt.Sprint(name), 1)
		l.count++
		if err != nil || got != l.count {
			t.Fatalf("the counter is %d, want %d: %v", got, l.count, err)
		}
	}
	awaitSetting := func(n *cluster.Node) {
		for layout := new(api.Layout); layout.GetSettings().GetWatchWindowMs() != 5000; l.check(l.ctx.Err()) {
			layout, _ = n.Admin.GetLayout(l.ctx, &api.Empty{})
		}
	}

	l.check(others[0].Kill())
	_, err := others[1].Admin.Configure(l.ctx, &api.Configure{WatchWindowMs: new(int64(5000))})
	l.check(err)
	awaitSetting(others[2])
	l.check(directory[0].Kill(), directory[1].Kill(), directory[2].Kill())
	addThrough(others[1])
	l.check(others[0].Start(l.ctx))
	awaitSetting(others[0])
	for _, n := range others {
		l.check(n.Kill(), n.Start(l.ctx))
		addThrough(n)
	}
}

func TestAMachineThatWasRemovedFromASecureClusterJoinsAgain(t *testing.T) {
	l := newLabOf(t, cluster.Options{Secure: true})
	added, err := l.AddNode(l.ctx, "")
	l.check(err)
	first := added.ID()
	_, err = l.Nodes[0].Admin.SetDuty(l.ctx, &api.SetDuty{Node: first, Duty: api.Duty_DUTY_REMOVE})
	l.check(err)
	for added.Up() {
		l.add()
	}
	l.check(added.Join(l.ctx))
	for added.ID() == 0 || added.ID() == first {
		l.add()
		l.NewestLayout(l.ctx)
	}
	l.check(l.AwaitHealthy(l.ctx))
	if added.ID() <= first {
		t.Fatalf("it was node %d, and is node %d", first, added.ID())
	}
}
