package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// smallDisk says that it has smallDiskBytes, of which so many are taken.
type smallDisk struct {
	vfs.FS
	taken *atomic.Uint64
}

const smallDiskBytes = 32 << 20

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: smallDiskBytes - d.taken.Load()}, nil
}

func (c client) isRefusedForRoom() bool {
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "probe"}}}
	_, err := c.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}})
	return err != nil && strings.Contains(err.Error(), "is nearly full")
}

func drainAndWait(t *testing.T, c *nodetest.Cluster, id uint32) {
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	if _, err := admin.SetDuty(t.Context(), &api.SetDuty{Node: id, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		t.Fatal(err)
	}
	c.Await("the drain", func() bool { return len(c.Node(0).Layout().PartitionsOn(id)) == 0 })
}

func TestNearlyFullDisksTakeNoDataButDeleteAndDrain(t *testing.T) {
	t.Parallel()
	var taken [4]atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1, Configure: func(i int, cfg *node.Config) {
		cfg.FS = smallDisk{vfs.Default, &taken[i]}
	}})
	user := connect(t, c.Addrs...)
	taken[2].Store(smallDiskBytes * 3 / 4)
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; { // One such disk stops nothing.
		user.put("key", "value")
	}
	user.put("old", "value")
	taken[1].Store(smallDiskBytes * 3 / 4)
	c.Await("a refusal", user.isRefusedForRoom)
	if status, err := apiconnect.NewClusterClient(c.Client.At(c.Addrs[2])).LocalStatus(t.Context(), &api.Empty{}); status.GetDiskSpareBytes() >= 0 {
		t.Errorf("the status does not tell of the full disk: %v", err)
	}

	user.expect(linearizable, "key", "value")
	for _, makesRoom := range []*api.Effect{
		{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: "old"}}}, {Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "events"}}},
	} {
		if _, err := user.Do(user.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{makesRoom}}); err != nil {
			t.Fatal(err)
		}
	}
	c.AddNode()
	drainAndWait(t, c, 3)
	user.put("key", "more")
}

func TestALoneReplicaLeavesADiskThatSomethingElseHasFilled(t *testing.T) {
	t.Parallel()
	var filled atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Nodes: 2, Partitions: 2, Replicas: 1, Configure: func(i int, cfg *node.Config) {
		ballast, freed := filepath.Join(cfg.Dir, "ballast"), new(atomic.Bool)
		cfg.FS = smallDisk{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && op.Path == ballast {
				_, err := os.Stat(ballast)
				freed.CompareAndSwap(false, err == nil)
			}
			if i == 1 && filled.Load() && !freed.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		})), new(atomic.Uint64)}
	}})
	user := connect(t, c.Addrs...)
	for i := range 10 {
		user.put(fmt.Sprint("key", i), "value")
	}
	filled.Store(true)
	drainAndWait(t, c, 2)
	for i := range 10 {
		user.expect(linearizable, fmt.Sprint("key", i), "value")
	}
}

func TestANodesLogsShareABudgetThatShrinksAsItsDiskFills(t *testing.T) {
	t.Parallel()
	var taken atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Partitions: 4, Configure: func(_ int, cfg *node.Config) { cfg.FS = smallDisk{vfs.Default, &taken} }})
	user, value := connect(t, c.Addrs...), make([]byte, 128<<10)
	for i := range smallDiskBytes / len(value) {
		_, _ = rand.Read(value)
		user.put(fmt.Sprint("key", i), string(value))
	}
	logs := func() (sum int64) {
		dirs, _ := filepath.Glob(filepath.Join(c.Dir(0), "partition-*", "member-*", "log"))
		for _, dir := range dirs {
			sum += bytesIn(dir, false)
		}
		return sum
	}
	c.Await("the logs to fit the disk", func() bool { return logs() < smallDiskBytes/2 })
	roomy := logs()
	if roomy < smallDiskBytes/8 {
		t.Fatalf("on an empty disk the logs keep only %d bytes", roomy)
	}
	taken.Store(smallDiskBytes * 3 / 4)
	c.Await("the logs to shrink", func() bool { return logs() < roomy*2/3 })
}

func TestWritesThatAreRefusedForRoomKeepOutNoReadOrDelete(t *testing.T) {
	t.Parallel()
	var taken atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: func(_ int, cfg *node.Config) { cfg.FS = smallDisk{vfs.Default, &taken} }})
	user := connect(t, c.Addrs...)
	user.put("key", "value")
	taken.Store(smallDiskBytes * 3 / 4)
	c.Await("a refusal", user.isRefusedForRoom)

	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range 24 {
		writers.Go(func() {
			put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint("large", i), Value: make([]byte, 750<<10)}}}
			_, _ = user.Do(ctx, &api.Command{Effects: []*api.Effect{put}})
		})
	}
	manyRefused := regexp.MustCompile(`code="overloaded"\} \d{3}`)
	c.Await("the writes' retries", func() bool { return manyRefused.MatchString(fetch(t, c.Addrs[0], "/metrics")) })
	user.expect(linearizable, "key", "value")
	if _, err := user.Do(user.ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: "key"}}}}}); err != nil {
		t.Fatal(err)
	}
}
