package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The news is held back, so that the two have time to elect one of themselves.
func TestNodesThatWereGivenUpServeNobodyWhileTheyAskAround(t *testing.T) {
	t.Parallel()
	var heir atomic.Value
	news := make(chan struct{})
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == heir.Load() {
				select {
				case <-news:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	admin := func(i int) apiconnect.ClusterClient {
		return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i]))
	}
	c.Stop(1)
	c.Stop(0)
	c.Await("the recovery", func() bool {
		_, err := admin(2).Recover(t.Context(), &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true})
		return err == nil
	})

	heir.Store(c.Addrs[2])
	// A node asks around for a second, and then takes silence for an answer.
	asking, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
	defer cancel()
	c.Restart(1)
	c.Restart(0) // the first member stands for election at once
	if _, err := apiconnect.NewKeysClient(c.Client.At(c.Addrs[0])).Put(asking, &api.Put{Key: "k"}); err == nil {
		t.Fatal("the old group has taken a write")
	}
	close(news)
	for _, n := range []*node.Node{c.Node(0), c.Node(1)} {
		if <-n.Done(); !errors.Is(n.Err(), node.ErrRemoved) {
			t.Errorf("it ended with %v", n.Err())
		}
	}
}

func TestADirectoryWhoseOnlyNodeIsGoneIsMadeAnewOnAnother(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 1, Secure: true})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	// A drain parts the directory from the partition.
	if _, err := admin.SetDuty(t.Context(), &api.SetDuty{Node: 1, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		t.Fatal(err)
	}
	c.Await("the drain", func() bool { return len(placement.Operations(c.Node(0).Layout(), nil)) == 0 })
	lost := c.Node(0).Layout().Partition(directory.ID).Nodes[0]
	c.Stop(int(lost - 1))
	if _, err := admin.Recover(t.Context(), &api.Recover{GiveUp: []uint32{lost}, Confirm: true}); err != nil {
		t.Fatal(err)
	}
	if _, err := admin.Configure(t.Context(), &api.Configure{WatchWindowMs: new(int64(5000))}); err != nil {
		t.Fatal(err)
	}
}

func TestALoneNodesOldFolderAnswersWronglyOnlyUntilItsClusterIsBack(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.WitnessDir = "" }})
	check := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	keys, admin := apiconnect.NewKeysClient(c.Client.At(c.Addrs[0])), apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	put := func(value string) {
		c.Await("a write", func() bool {
			_, err := keys.Put(t.Context(), &api.Put{Key: "k", Value: []byte(value)})
			return err == nil
		})
	}
	put("old")
	c.Stop(0)
	old := filepath.Join(t.TempDir(), "old")
	check(nil, os.CopyFS(old, os.DirFS(c.Dir(0))))
	c.Restart(0)
	put("older")
	c.AddNode()
	c.AddNode()
	check(admin.SetReplicas(t.Context(), &api.SetReplicas{Replicas: 3}))
	c.Await("the growth", func() bool { return len(placement.Operations(c.Node(0).Layout(), nil)) == 0 })
	put("true")
	for i := range c.Addrs {
		c.Stop(i)
	}

	check(nil, errors.Join(os.RemoveAll(c.Dir(0)), os.Rename(old, c.Dir(0))))
	c.Restart(0)
	put("astray")
	c.Restart(1)
	c.Restart(2)
	c.Await("the true value", func() bool {
		entry, _ := keys.Get(t.Context(), &api.Get{Key: "k"})
		return string(entry.GetValue()) == "true"
	})
	check(nil, directory.AwaitCaughtUp(t.Context(), func(ctx context.Context) (*api.ClusterStatus, error) { return admin.Status(ctx, &api.Empty{}) }, nil))
}
