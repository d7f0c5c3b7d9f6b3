package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A replica's loop reads the store itself, so a read that hangs stops it, while the rest of its
// process, connections included, lives on. Here it hangs in the clock, which it reads as well.
func TestClientsLeaveALeaderWhoseLoopHangs(t *testing.T) {
	t.Parallel()
	var hanging atomic.Pointer[chan struct{}]
	var victim atomic.Int32
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Now = func() time.Time {
			if until := hanging.Load(); until != nil && int(victim.Load()) == i {
				<-*until
			}
			return time.Now()
		}
	}})
	c := connect(t, cluster.Addrs...)
	for _, addr := range cluster.Addrs {
		connect(t, addr).put("key", "every gateway has a link")
	}
	for i, addr := range cluster.Addrs {
		func() {
			until := make(chan struct{})
			defer close(until)
			victim.Store(int32(i))
			hanging.Store(&until)
			c.put("key", addr)
			c.expect(stale, "key", addr)
		}()
	}
}
