package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAHaltedNodeIsAskedLast(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, nodetest.Options{Nodes: 3}), t.Context()
	admin := func(i int) apiconnect.ClusterClient { return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i])) }
	c.Stop(2)
	c.Await("a change that the heir misses", func() bool {
		return errorOf(admin(0).Configure(ctx, &api.Configure{WatchWindowMs: new(int64(5000))})) == nil
	})
	c.Stop(0)
	c.Stop(1)
	c.Restart(2)
	c.Await("the recovery", func() bool {
		return errorOf(admin(2).Recover(ctx, &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true, OperatorTimeMs: time.Now().UnixMilli()})) == nil
	})
	c.Restart(0)
	c.Await("the node to halt", func() bool {
		status, _ := admin(0).LocalStatus(ctx, &api.Empty{})
		return status.GetError() != ""
	})
	nodesSeenAt := func(addrs ...string) int {
		s := &session{globals: &globals{addr: strings.Join(addrs, ","), timeout: time.Minute}, ctx: ctx}
		status, err := s.fetchStatus()
		if err != nil {
			t.Fatal(err)
		}
		return len(status.Nodes)
	}
	if n := nodesSeenAt(c.Addrs...); n != 1 {
		t.Errorf("the status has %d nodes, as it had before the recovery", n)
	}
	if n := nodesSeenAt(c.Addrs[:2]...); n != 3 {
		t.Errorf("with no other node to ask, the status has %d nodes", n)
	}
}

// toldOf ends a wait once that has said these words.
type toldOf struct {
	words string
	stop  context.CancelFunc
}

func (w toldOf) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.words) {
		w.stop()
	}
	return len(line), nil
}

// Followers of an idle group do not call each other, so no node has noticed the cut.
func TestAWaitDoesNotEndWhileTwoFollowersHaveNoLink(t *testing.T) {
	t.Parallel()
	var cut atomic.Pointer[[3]string] // for each node, the address that it cannot dial
	cut.Store(new([3]string))
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if cut.Load()[i] == addr {
				return nil, errors.New("the link is cut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	wait := func() error {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		root := newRoot()
		root.SetArgs([]string{"cluster", "wait", "--addr", c.Addrs[0], "--at-most", "1m"})
		root.SetOut(io.Discard)
		if cut.Load()[1] != "" {
			root.SetErr(toldOf{"has no link to", stop})
		}
		return root.ExecuteContext(ctx)
	}
	if err := wait(); err != nil {
		t.Fatal(err)
	}
	cut.Store(&[3]string{1: c.Addrs[2], 2: c.Addrs[1]})
	if err := wait(); err == nil || !strings.Contains(err.Error(), "node 2 has no link to node 3") {
		t.Fatalf("with the link cut, the wait ended with %v", err)
	}
	cut.Store(new([3]string))
	if err := wait(); err != nil {
		t.Fatal(err)
	}
}
