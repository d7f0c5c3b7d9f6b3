package backup_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Each step acts on the newest cluster, or replaces it. b takes a backup, r restores the last one, s does so
// to nodes of which the first has a slow clock, and x loses two nodes of three and recovers.
func TestVersionsAndFencingTokensNeverGoBackThroughRestoresAndRecoveries(t *testing.T) {
	for _, steps := range []string{"brbxr", "brxr", "brxrxr", "bxr", "brr", "brs", "bsxs"} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			s := start(t, nodetest.Options{Nodes: 3})
			var dir string
			var last uint64
			for i, step := range steps {
				switch step {
				case 'b':
					dir = s.take()
				case 'x':
					s.recoverOnLastNode()
				default:
					for i := range s.Addrs {
						s.Stop(i)
					}
					s = startThree(t, step == 's').restore(dir)
				}
				for _, number := range s.drawNumbers() {
					if number <= last {
						t.Fatalf("after %s, %d follows %d", steps[:i+1], number, last)
					}
					last = number
				}
			}
		})
	}
}

// A partition's first entry raises its counter after a restore, and a survivor may have missed even that.
func TestAnHeirThatHasOnlyTheBackupGivesOutNoNumberTwice(t *testing.T) {
	t.Parallel()
	dir, untouched := start(t, nodetest.Options{Nodes: 3}).take(), true
	s := start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
		if i == 2 && untouched { // Its replicas run on another disk, so its own stays as the restore left it.
			cfg.Tune = func(cfg *replica.Config) { cfg.FS, cfg.Witness = vfs.NewMem(), nil }
		}
	}}).restore(dir)
	lost := s.drawNumbers()
	s.Stop(0)
	s.Stop(1)
	untouched = false
	s.Restart(2)
	s.recoverOnLastNode()
	if numbers := s.drawNumbers(); slices.Min(numbers) <= slices.Max(lost) {
		t.Fatalf("%v follow %v", numbers, lost)
	}
}

// startThree starts empty nodes. If skewed, the first has a slow clock and the third is far away, so that a
// leader hears the slow clock before it has heard two that are right.
func startThree(t *testing.T, skewed bool) site {
	var third atomic.Value
	return start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
		if !skewed {
			return
		}
		switch i {
		case 0:
			cfg.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		case 2:
			third.Store(cfg.Listener.Addr().String())
		}
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err == nil && (i == 2 || addr == third.Load()) {
				conn = distant{conn}
			}
			return conn, err
		}
	}})
}

func (s site) recoverOnLastNode() {
	s.Stop(0)
	s.Stop(1)
	s.Await("the recovery", func() bool {
		_, err := apiconnect.NewClusterClient(s.Client.At(s.Addrs[2])).Recover(s.Context(), &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true, OperatorTimeMs: time.Now().UnixMilli()})
		return err == nil
	})
}

// drawNumbers gives a key's new version, and then a new fencing token.
func (s site) drawNumbers() []uint64 {
	s.Helper()
	ctx, queues := s.Context(), apiconnect.NewQueuesClient(s.Client.At(s.Addrs[2]))
	put, err := apiconnect.NewKeysClient(s.Client.At(s.Addrs[2])).Put(ctx, &api.Put{Key: "k"})
	s.check(err)
	_, err = queues.Push(ctx, &api.Push{Queue: "q"})
	s.check(err)
	popped, err := queues.Pop(ctx, &api.PopRequest{Queue: "q", LeaseMs: time.Hour.Milliseconds()})
	s.check(err)
	return []uint64{put.Version, popped.Jobs[0].FencingToken}
}
