package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/peers"
)

func TestAVouchForAllWaitsForANodeThatIsSlowToSaveIt(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	o := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && strings.Contains(op.Path, "identity") && slow.CompareAndSwap(true, false) {
				time.Sleep(peers.AskTime + time.Second)
			}
			return nil
		}))
	}})}
	connect(t, o.Addrs...).put("key", "acknowledged")
	o.Await("all to take part", func() bool {
		takesPart := func(i int) bool { return o.replica(i, 0).TakesPart() && o.replica(i, 1).TakesPart() }
		return takesPart(0) && takesPart(1) && takesPart(2)
	})
	o.cutPower(0, 1, 2)
	o.Restart(0)
	o.Restart(1)
	o.Await("both groups to wait, with both of their replicas", func() bool {
		status, _ := o.admin(0).Status(t.Context(), &api.Empty{})
		groups := status.GetStandstill().GetGroups()
		return len(groups) == 2 && len(groups[0].Waiting) == 2 && len(groups[1].Waiting) == 2
	})
	slow.Store(true)
	o.Await("the vouch", func() bool {
		_, err := o.admin(0).VouchAll(t.Context(), &api.VouchAll{Without: []uint32{3}, OperatorTimeMs: nowMs()})
		if err != nil && strings.Contains(err.Error(), "not every replica was reached") {
			t.Fatal(err)
		}
		return err == nil
	})
	if slow.Load() {
		t.Fatal("no node has saved its identity, which spoils the story")
	}
}
