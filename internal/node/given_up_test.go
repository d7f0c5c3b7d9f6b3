package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestADrainSparesWhatAReplicaHasKeptForTheOperator(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3})
	c.AddNode()
	c.check(os.Mkdir(filepath.Join(c.Dir(2), "partition-1", "diverged-member-1"), 0o700))
	setDuty(t, c.Cluster, 0, 3, api.Duty_DUTY_DRAIN)
	c.Await("the replica to be deleted", func() bool { return len(glob(c.Dir(2), "partition-1")) == 0 })
	if kept := glob(c.Dir(2), "diverged-*"); len(kept) != 1 {
		t.Fatalf("the node has kept %v", kept)
	}
}

func TestAWipedNodeJoinsOnlyTheClusterThatItWasToldTo(t *testing.T) {
	t.Run("the caller has none of the seeds", func(t *testing.T) { refuseCaller(t, false) })
	t.Run("the caller has one that is down", func(t *testing.T) { refuseCaller(t, true) })
}

func refuseCaller(t *testing.T, sharesASeed bool) {
	var seeds []string
	lines := make(logLines, 1000)
	c := operate(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		if seeds != nil {
			cfg.Join, cfg.Logger = seeds, slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
		}
	}})
	unfounded, _ := start(t, node.Config{})
	seeds = []string{unfounded.Addr()}
	if sharesASeed {
		seeds = append(seeds, c.Node(1).Addr())
		c.Stop(1)
	}
	c.Stop(2)
	c.check(os.RemoveAll(c.Dir(2)))
	c.Restart(2)
	for line := ""; !strings.Contains(line, "some of the nodes in --join"); line = <-lines {
		if strings.Contains(line, "takes up its place") {
			t.Fatal("it has joined the cluster that called it")
		}
	}
}

func TestAWipedNodeReturnsAlthoughItsSeedWasRemoved(t *testing.T) {
	var seeds []string
	c := operate(t, nodetest.Options{Nodes: 4, Configure: func(_ int, cfg *node.Config) { cfg.Join = seeds }})
	seeds = []string{c.Node(3).Addr()}
	setDuty(t, c.Cluster, 0, 4, api.Duty_DUTY_REMOVE)
	c.Await("the removal", func() bool { return slices.Equal(c.Node(0).Layout().FormerAddrs, seeds) })
	c.Stop(3)
	c.Stop(2)
	c.check(os.RemoveAll(c.Dir(2)))
	c.Restart(2)
	c.Await("the node to take up its place", func() bool { return c.Node(2).Layout() != nil })
}

// So it is after a restore, or if the seed was another name for a node that has been removed.
func TestAWipedNodeReturnsThoughNoNodeEverHadTheAddressOfItsSeed(t *testing.T) {
	seeds := []string{"127.0.0.1:1"}
	var links routes
	links.set(func(_ int, addr string) string {
		if addr == seeds[0] {
			return ""
		}
		return addr
	})
	c := operate(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		links.configure(i, cfg)
		cfg.Join = seeds
	}})
	c.Await("the seed to be noted", func() bool { return slices.Equal(c.Node(0).Layout().FormerAddrs, seeds) })
	c.Stop(2)
	c.check(os.RemoveAll(c.Dir(2)))
	c.Restart(2)
	c.Await("the node to take up its place", func() bool { return c.Node(2).Layout() != nil })
}
