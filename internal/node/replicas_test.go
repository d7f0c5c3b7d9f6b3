package node_test

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// setDuty asks the node at index via, and returns once that sees no replica left on the node with the id.
func setDuty(t *testing.T, cluster *nodetest.Cluster, via int, id uint32, duty api.Duty) {
	t.Helper()
	_, err := admin(cluster.Addrs[via]).SetDuty(t.Context(), &api.SetDuty{Node: id, Duty: duty})
	check(t, err)
	cluster.Await("the node to be emptied", func() bool {
		layout := cluster.Node(via).Layout()
		return layout.Removed(id) == (duty == api.Duty_DUTY_REMOVE) &&
			!slices.ContainsFunc(layout.Partitions, func(p *api.Partition) bool { return slices.Contains(p.Hosts(), id) })
	})
}

func glob(dir, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, pattern)) // fails only for a bad pattern
	return paths
}

func TestReplicasComeAndGoWithTheLayout(t *testing.T) {
	t.Parallel()
	var witnessDir string
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2, Configure: func(_ int, cfg *node.Config) { witnessDir = cfg.WitnessDir }})
	connect(t, cluster.Addrs...).put("key", "kept")
	added := cluster.AddNode()
	if len(glob(cluster.Dir(0), "partition-*")) != 3 || len(glob(witnessDir, "*-1-?")) != 3 {
		t.Fatal("node 1 does not have three replicas and their witnesses")
	}
	setDuty(t, cluster, 1, 1, api.Duty_DUTY_DRAIN)
	cluster.Await("node 1 to delete its replicas", func() bool {
		return len(slices.Concat(glob(cluster.Dir(0), "partition-*"), glob(cluster.Dir(0), "deleted-*"), glob(witnessDir, "*-1-?"))) == 0
	})
	cluster.Restart(added)
	cluster.Stop(1)
	c := connect(t, cluster.Addrs[0])
	c.expect(linearizable, "key", "kept")
	c.put("key", "changed")
}

func TestADeletionThatBrokeOffIsFinished(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	cluster.Stop(0)
	check(t, os.MkdirAll(filepath.Join(cluster.Dir(0), "deleted-7", "half"), 0o700))
	cluster.Restart(0)
	cluster.Await("the rest to be deleted", func() bool { return glob(cluster.Dir(0), "deleted-*") == nil })
}

func TestAnOldLayoutDeletesNoReplica(t *testing.T) {
	t.Parallel()
	lines := make(logLines, 1000)
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
	}})
	connect(t, cluster.Addrs...).put("key", "the only copy")
	added := cluster.AddNode()
	identity := filepath.Join(cluster.Dir(added), "identity")
	old, err := os.ReadFile(identity)
	check(t, err)
	setDuty(t, cluster, added, 1, api.Duty_DUTY_DRAIN)
	cluster.Await("node 1 to delete its replicas", func() bool { return glob(cluster.Dir(0), "partition-*") == nil })
	cluster.Stop(0)
	cluster.Stop(added)

	check(t, os.WriteFile(identity, old, 0o600))
	cluster.Restart(added)
	lines.await("ask the directory whether the replicas")
	cluster.Restart(0)
	connect(t, cluster.Addrs[added]).expect(linearizable, "key", "the only copy")
}

func TestARemovedNodeEndsAndItsAddressGoesToANewOne(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 2, Replicas: 1, Partitions: 2})
	last := cluster.AddNode()
	setDuty(t, cluster, last, 1, api.Duty_DUTY_DRAIN)
	setDuty(t, cluster, last, 2, api.Duty_DUTY_DRAIN)
	c := connect(t, cluster.Addrs[last])
	c.put("key", "old")
	cluster.Stop(last)
	copied := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(copied, os.DirFS(cluster.Dir(last))))
	cluster.Restart(last)

	_, err := admin(cluster.Addrs[0]).SetDuty(t.Context(), &api.SetDuty{Node: 1, Duty: api.Duty_DUTY_HOST})
	check(t, err)
	setDuty(t, cluster, 0, 3, api.Duty_DUTY_REMOVE)
	mustBeRemoved(t, cluster.Node(last))
	cluster.Stop(last)
	c.put("key", "new")
	_, err = node.Start(node.Config{Dir: cluster.Dir(last), Listener: listen(t), Advertise: cluster.Addrs[last]})
	mustMention(t, err, "has been removed from its cluster: it was node 3")

	check(t, os.RemoveAll(cluster.Dir(last)), os.Rename(copied, cluster.Dir(last)))
	cluster.Restart(last)
	mustBeRemoved(t, cluster.Node(last))
	cluster.Stop(last)

	check(t, os.RemoveAll(cluster.Dir(last)))
	cluster.Restart(last)
	connect(t, cluster.Addrs[last]).expect(linearizable, "key", "new")
	if id := cluster.Node(last).Layout().NodeAt(cluster.Addrs[last]).GetId(); id != 4 {
		t.Fatalf("the new node has id %d", id)
	}
}

func mustBeRemoved(t *testing.T, n *node.Node) {
	t.Helper()
	if <-n.Done(); !errors.Is(n.Err(), node.ErrRemoved) {
		t.Fatalf("the node ended with %v", n.Err())
	}
}

func TestANodeThatWasAwayFindsAClusterOfStrangers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, cluster.Addrs...)
	away := cluster.AddNode()
	setDuty(t, cluster, 0, 2, api.Duty_DUTY_DRAIN)
	cluster.Stop(away)
	stranger := cluster.AddNode()
	setDuty(t, cluster, stranger, 1, api.Duty_DUTY_REMOVE)
	mustBeRemoved(t, cluster.Node(0))
	cluster.Stop(0)
	c.put("key", "the client has moved too")

	cluster.Restart(away)
	connect(t, cluster.Addrs[away]).expect(linearizable, "key", "the client has moved too")
}

// closing calls a function before its listener is first closed.
type closing struct {
	net.Listener
	before func()
}

func (c closing) Close() error {
	c.before()
	return c.Listener.Close()
}

func TestAStoppingNodeHandsOverWhileItStillRuns(t *testing.T) {
	t.Parallel()
	var beforeClose [3]func()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Listener = closing{cfg.Listener, sync.OnceFunc(func() {
			if beforeClose[i] != nil {
				beforeClose[i]()
			}
		})}
	}})
	leads := func(i int) bool {
		status, _ := admin(cluster.Addrs[i]).LocalStatus(t.Context(), &api.Empty{})
		return slices.ContainsFunc(status.GetReplicas(), func(r *api.ReplicaStatus) bool { return r.Partition == 1 && r.Role == "leader" })
	}
	var first int
	cluster.Await("a leader", func() bool { first = (first + 1) % 3; return leads(first) })
	c := connect(t, cluster.Addrs[first])
	c.put("key", "before")
	beforeClose[first] = func() {
		cluster.Await("another leader", func() bool { return leads((first+1)%3) || leads((first+2)%3) })
	}
	check(t, cluster.Node(first).Stop())
	c.expect(linearizable, "key", "before")
}

func TestFoundersAreSpreadOverTheirZones(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 6, Partitions: 2, Configure: func(i int, cfg *node.Config) {
		cfg.Zone = []string{"a", "b", "c"}[i/2]
	}})
	for _, p := range cluster.Layout.Partitions {
		zones := map[string]bool{}
		for _, id := range p.Nodes {
			zones[cluster.Layout.Nodes[id-1].Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("partition %d is in the zones %v", p.Id, zones)
		}
	}
}

func TestLeadersAreFoundedInThePreferredZoneAndFollowAChange(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
		cfg.Zone = []string{"a", "b", "c"}[i]
	}})
	operator, init := admin(cluster.Addrs[0]), &api.Init{Addrs: cluster.Addrs, Partitions: 3, LeaderZones: []string{"x"}}
	if _, err := operator.Init(t.Context(), init); err == nil || !strings.Contains(err.Error(), `zone "x"`) {
		t.Fatalf("founding with an unknown zone: %v", err)
	}
	init.LeaderZones = []string{"b"}
	layout, err := operator.Init(t.Context(), init)
	check(t, err)
	for _, p := range layout.DataPartitions() {
		if zone := layout.Zone(p.Nodes[0]); zone != "b" {
			t.Errorf("partition %d is first led in zone %s", p.Id, zone)
		}
	}
	awaitAllLedBy := func(i int) {
		cluster.Await("the leads to arrive", func() bool {
			status, err := admin(cluster.Addrs[i]).LocalStatus(t.Context(), &api.Empty{})
			return err == nil && len(status.Replicas) == 4 &&
				!slices.ContainsFunc(status.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition != 0 && !r.Leads() })
		})
	}
	_, err = operator.Configure(t.Context(), &api.Configure{LeaderZones: &api.Zones{Names: []string{"c"}}, BalanceAfterMs: new(int64(500))})
	check(t, err)
	awaitAllLedBy(2)
	cluster.Stop(2)
	cluster.Restart(2)
	awaitAllLedBy(2)
}

// The directory's one replica is restored from before a move. Counting on from its old layout, it would in
// time overtake the others', and have the partition's only copy deleted.
func TestARestoredDirectoryGoesOnFromTheNewestLayout(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2, Replicas: 1, Configure: func(_ int, cfg *node.Config) {
		cfg.WitnessDir = "" // as after a reboot
	}})
	const keeper, via, from = 0, 1, 2 // node 1 has the directory, and node 2 has partition 2
	configure := func(ms int64) {
		_, err := admin(cluster.Addrs[via]).Configure(t.Context(), &api.Configure{RunRetentionMs: &ms})
		check(t, err)
	}
	configure(time.Hour.Milliseconds())
	cluster.Stop(keeper)
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(cluster.Dir(keeper))))
	cluster.Restart(keeper)
	setDuty(t, cluster, via, from, api.Duty_DUTY_DRAIN)
	cluster.Await("the old copy to go", func() bool { return glob(cluster.Dir(via), "partition-*") == nil })
	_, err := apiconnect.NewTokensClient(cluster.Client.At(cluster.Addrs[via])).
		Create(t.Context(), &api.CreateToken{Name: "kept", Right: api.Right_RIGHT_READ, Namespace: "ns"})
	check(t, err)
	before := cluster.Node(via).Layout()

	cluster.Stop(keeper)
	check(t, os.RemoveAll(cluster.Dir(keeper)), os.Rename(backup, cluster.Dir(keeper)))
	cluster.Restart(keeper)
	for i := range int64(before.Version) {
		configure(2*time.Hour.Milliseconds() + i)
	}
	after := cluster.Node(via).Layout()
	if was, is := before.Partition(2).Nodes, after.Partition(2).Nodes; !slices.Equal(was, is) || after.Version < 2*before.Version {
		t.Fatalf("version %d had the partition on %v, and version %d has it on %v", before.Version, was, after.Version, is)
	}
	if len(after.Tokens) != 1 {
		t.Fatalf("the tokens are %v", after.Tokens)
	}
}
