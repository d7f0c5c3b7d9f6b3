package node_test

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

// It is not parallel, since it measures the heap of the whole process.
func TestPopsThatCouldWaitKeepToTheBoundOfTheLeadersQueue(t *testing.T) {
	const pops, bound = 100, 200 << 20 // three times the whole queue
	// The first is the control.
	for _, waitMs := range []uint32{0, 1} {
		t.Run(fmt.Sprint("wait_ms ", waitMs), func(t *testing.T) {
			// Any disk that is slower than the network will do. This one makes sure of that.
			var slow atomic.Bool
			defer slow.Store(false)
			disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(time.Second)
				}
				return nil
			}))
			cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.FS = disk }})
			live := func() int64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return int64(stats.HeapAlloc)
			}
			padding := api.Encode(&api.Command{Namespace: strings.Repeat("x", api.MaxCommandBytes-1024)}) // The last namespace counts.
			before := live()
			slow.Store(true)
			for range pops { // A client that hangs up no longer counts at the gateway.
				conn, err := transport.Dial(t.Context(), cluster.Addrs[0], api.CallsPath, nil)
				if err != nil {
					t.Fatal(err)
				}
				pop := &api.Command{
					Id:        &api.RequestId{Session: []byte(rand.Text()[:api.SessionBytes]), Number: 1},
					Namespace: api.DefaultNamespace, WaitMs: waitMs, Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q"}}}},
				}
				hint := &api.Query{Namespace: api.DefaultNamespace, Consistency: api.Consistency_CONSISTENCY_HINT, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
				hint.Address()
				_ = conn.Send(&api.Call{Tag: 1, Command: slices.Concat(padding, api.Encode(pop))}, &api.Call{Tag: 2, Slot: hint.Slot, Query: api.Encode(hint)})
				awaitAnyAnswer(conn)
				conn.Close()
			}
			grown := live() - before
			t.Logf("%d pops whose clients have gone keep %d MiB", pops, grown>>20)
			if grown > bound {
				t.Errorf("that is over %d MiB", bound>>20)
			}
		})
	}
}

// awaitAnyAnswer passes over the greeting.
func awaitAnyAnswer(conn *transport.Conn) {
	for messages, err := conn.Receive(); err == nil; messages, err = conn.Receive() {
		for _, message := range messages {
			if answer := new(api.Answer); answer.UnmarshalVT(message) == nil && answer.Tag != 0 {
				return
			}
		}
	}
}
