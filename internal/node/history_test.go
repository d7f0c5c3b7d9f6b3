package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/nodetest"
)

// operated is a cluster with an operator, who talks to each node by its index.
type operated struct {
	*nodetest.Cluster
	t       *testing.T
	changes int64
}

func operate(t *testing.T, opts nodetest.Options) *operated {
	t.Parallel()
	return &operated{Cluster: nodetest.Start(t, opts), t: t}
}

func (c *operated) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *operated) admin(i int) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i]))
}

func (c *operated) changeLayout(i int) {
	c.changes++
	c.Await("a change of the layout", func() bool {
		_, err := c.admin(i).Configure(c.t.Context(), &api.Configure{WatchWindowMs: new(5000 + c.changes)})
		return err == nil
	})
}

func (c *operated) status(i int) *api.NodeStatus {
	status, err := c.admin(i).LocalStatus(c.t.Context(), &api.Empty{})
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func (c *operated) awaitSameLayout(i, j int) {
	c.Await("the same layout", func() bool { return c.Node(i).Layout().DescendsFrom(c.Node(j).Layout()) })
	if divergence := c.status(i).Divergence; divergence != "" {
		c.t.Fatal(divergence)
	}
}

func (c *operated) awaitProblem(i int, words string) {
	c.Await(words, func() bool {
		return slices.ContainsFunc(c.status(i).Replicas, func(r *api.ReplicaStatus) bool { return strings.Contains(r.Problem, words) })
	})
}

// requireNoWrite gives a node longer than an election takes, and than a lone voter listens for others.
func (c *operated) requireNoWrite(i int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	if _, err := apiconnect.NewKeysClient(c.Client.At(c.Addrs[i])).Put(ctx, &api.Put{Key: "k"}); err == nil {
		c.t.Fatalf("node %d has taken a write", i+1)
	}
}

func TestANodeBelievesADescendantHoweverManyVersionsItHasMissed(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3})
	c.changeLayout(2)
	c.Stop(2)
	for i := range api.MaxAncestors + 10 {
		c.changeLayout(i / 100 % 2)
	}
	c.Restart(2)
	c.awaitSameLayout(2, 0)
}

func TestANodeThatHasMissedTooManyTimelinesKeepsEverythingAndCanBeBroughtBack(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3})
	c.Stop(2)
	// It is as if the others had been restarted between any two changes.
	c.Stop(0)
	c.Stop(1)
	var layout *api.Layout
	for i := range 2 {
		disk := folder.Folder{FS: vfs.Default, Dir: c.Dir(i)}
		identity := sure(disk.LoadIdentity())
		if i == 0 {
			for layout = identity.Layout; layout.Version < api.MaxAncestors+10; {
				next := proto.CloneOf(layout)
				next.Version++
				directory.Branch(next, layout)
				layout = next
			}
		}
		identity.Layout = layout
		c.check(disk.SaveIdentity(identity))
		c.Restart(i)
	}
	c.changeLayout(0)
	if n := len(c.Node(0).Layout().Ancestors); n != api.MaxAncestors {
		t.Fatalf("the layout has %d ancestors", n)
	}
	c.Restart(2)
	c.Await("the node to say so", func() bool { return c.status(2).Divergence != "" })
	connect(t, c.Addrs[0]).put("key", "kept")
	if c.Node(2).Err() != nil || c.Node(2).Layout().Version != c.Layout.Version {
		t.Fatalf("it has ended with %v, or believes %v", c.Node(2).Err(), c.Node(2).Layout())
	}

	// As the runbook says.
	c.Stop(2)
	if err := os.Rename(filepath.Join(c.Dir(2), "identity"), filepath.Join(t.TempDir(), "identity")); err != nil {
		t.Fatal(err)
	}
	c.Restart(2)
	c.awaitSameLayout(2, 0)
	connect(t, c.Addrs[2]).expect(linearizable, "key", "kept")
}

func TestNodesThatWereGivenUpWithALaterLayoutStopAndKeepEverything(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3})
	c.Stop(2)
	c.changeLayout(0)
	c.awaitSameLayout(1, 0)
	c.Stop(0)
	c.Stop(1)
	c.Restart(2)
	c.Await("the recovery", func() bool {
		_, err := c.admin(2).Recover(t.Context(), &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	c.Restart(0)
	c.Restart(1)
	for i := range 2 {
		c.Await("the node to stop its replicas", func() bool { return c.status(i).Error != "" && len(c.status(i).Replicas) == 0 })
	}
	c.requireNoWrite(0)
	connect(t, c.Addrs[2]).put("key", "value")
	c.changeLayout(2)

	// An operator who finds that theirs is the true history switches the heir off, and has them go on.
	c.Stop(2)
	for i := range 2 {
		if _, err := c.admin(i).Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()}); err != nil {
			t.Fatal(err)
		}
	}
	connect(t, c.Addrs[0]).put("key", "value")
}

func TestAfterARebootLoneVotersWaitForEveryNodeOrForAnOperator(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3, Partitions: 2, Replicas: 1, Configure: func(_ int, cfg *node.Config) { cfg.WitnessDir = "" }})
	connect(t, c.Addrs...).put("key", "kept")
	directory := int(c.Layout.Partition(0).Nodes[0]) - 1
	holder := int(c.Layout.Owner(api.NameSlot(api.DefaultNamespace, "key")).Nodes[0]) - 1
	third := 3 - directory - holder
	for _, end := range []func(){
		func() { c.Restart(third) },
		func() { _, _ = c.admin(directory).Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()}) }, // if it fails, so does the read
	} {
		for i := range c.Addrs {
			c.Stop(i)
		}
		c.Restart(directory)
		c.Restart(holder)
		c.awaitProblem(directory, "waiting to hear from "+c.Addrs[third])
		c.awaitProblem(holder, "waiting for the directory")
		end()
		connect(t, c.Addrs[holder]).expect(linearizable, "key", "kept")
	}
}

func TestAClusterOfOneGrowsOnlyByANodeThatItWasToldOf(t *testing.T) {
	c := operate(t, nodetest.Options{})
	newcomer, lines := start(t, node.Config{Join: c.Addrs})
	lines.await("restart " + c.Addrs[0] + " with " + newcomer.Addr() + " in its --join")
	if nodes := c.Node(0).Layout().Nodes; len(nodes) != 1 {
		t.Fatalf("the nodes are %v", nodes)
	}
}

// If the folder is old, only the new timeline tells what it then acknowledges from the true history. So no kill
// may lose that: neither one before it is saved, nor one just after the directory has proven its own disk.
func TestALoneNodeSavesANewTimelineBeforeAnUnprovenDiskTakesAWrite(t *testing.T) {
	for name, unproven := range map[string]string{"every replica": "*", "only the partition": "*-1"} {
		t.Run(name, func(t *testing.T) {
			c := operate(t, nodetest.Options{})
			if c.WitnessDir == "" {
				t.Skip("this machine has no shared memory")
			}
			disk := folder.Folder{FS: vfs.Default, Dir: c.Dir(0)}
			first, err := disk.LoadIdentity()
			c.check(err)
			connect(t, c.Addrs[0]).put("key", "old")
			c.changeLayout(0)
			before := c.Node(0).Layout()
			c.Stop(0)
			// The node was killed before it had saved the change. It does so at its start, and then rests from saving.
			c.check(disk.SaveIdentity(first))
			notes, err := filepath.Glob(filepath.Join(c.WitnessDir, unproven))
			c.check(err)
			for _, note := range notes {
				c.check(os.Remove(note))
			}
			c.Restart(0)
			connect(t, c.Addrs[0]).put("key", "value")
			saved, err := disk.LoadIdentity()
			if c.check(err); before.DescendsFrom(saved.Layout) {
				t.Fatalf("the disk has version %d of the layout, which the true history has too", saved.Layout.Version)
			}
		})
	}
}
