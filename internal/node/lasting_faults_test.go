package node_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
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

var (
	firstLasting = flag.Uint64("first-lasting", 0, "the first seed of TestOperationsEndUnderAFaultThatLasts")
	lastingSeeds = flag.Uint64("lasting-seeds", 8, "how many seeds it runs")
)

// The seed's remainder chooses one, so that any four seeds in a row have all.
var lastingFaults = []string{"cut link", "failed disk", "full disk", "dead node"}

// afflicted is a cluster of seven nodes, of which three begin with all the replicas. Its disks are in memory.
type afflicted struct {
	grayCluster
	random *rand.Rand
	// diskErrors has the error that each node's writes meet, if any.
	diskErrors [7]atomic.Pointer[syscall.Errno]
	// victims are the nodes that the fault has struck, and emptied those that were drained or removed.
	victims, emptied []uint32
}

func newAfflicted(t *testing.T, seed uint64) *afflicted {
	c := &afflicted{grayCluster: grayCluster{t: t}, random: rand.New(rand.NewPCG(seed, 0))}
	c.cut.Store(new([2]uint32))
	var ids sync.Map
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2, Configure: func(i int, cfg *node.Config) {
		ids.Store(cfg.Listener.Addr().String(), uint32(i+1))
		cfg.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch err := c.diskErrors[i].Load(); {
			case err == nil:
			case *err == syscall.EIO && op.Kind.ReadOrWrite() == errorfs.OpIsWrite, op.Kind == errorfs.OpFileWrite, op.Kind == errorfs.OpFileWriteAt:
				return *err
			}
			return nil
		}))
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			to, _ := ids.LoadOrStore(addr, uint32(0))
			return &grayConn{Conn: conn, cluster: &c.grayCluster, from: uint32(i + 1), to: func() uint32 { return to.(uint32) }}, nil
		}
	}})
	for len(c.Addrs) < len(c.diskErrors)-1 {
		c.AddNode()
	}
	return c
}

// layout and admin are those of the last node, which is spared.
func (c *afflicted) layout() *api.Layout { return c.Node(len(c.Addrs) - 1).Layout() }

func (c *afflicted) admin() apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(c.Client.At(c.Addrs[len(c.Addrs)-1]))
}

// wish repeats a command while the directory is away.
func (c *afflicted) wish(what string, command func(context.Context) error) {
	c.t.Log(what)
	c.Await(what, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		return command(ctx) == nil
	})
}

// leader is that of a partition.
func (c *afflicted) leader(partition uint32) (leader uint32) {
	c.Await("a leader", func() bool {
		status, _ := c.admin().Status(c.t.Context(), &api.Empty{})
		for _, n := range status.GetNodes() {
			if slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == partition && r.Leads() }) {
				leader = n.Node.Id
			}
		}
		return leader != 0
	})
	return leader
}

// strike picks its victim among the nodes that have replicas or are next to get some. A cut link has a leader at its other end.
func (c *afflicted) strike(fault string) {
	leader := c.leader(uint32(c.random.IntN(3)))
	victim := uint32(1 + c.random.IntN(5))
	for slices.Contains(c.emptied, victim) || fault == "cut link" && victim == leader {
		victim = victim%5 + 1
	}
	c.victims = []uint32{victim}
	switch i := int(victim - 1); fault {
	case "cut link":
		c.victims = append(c.victims, leader)
		c.cut.Store((*[2]uint32)(c.victims))
	case "failed disk":
		c.diskErrors[i].Store(new(syscall.EIO))
	case "full disk":
		c.diskErrors[i].Store(new(syscall.ENOSPC))
	case "dead node":
		c.Stop(i)
	}
	c.t.Logf("a %s strikes nodes %v", fault, c.victims)
}

// empty picks one of the founders. Mostly that is not the victim, since emptying that is the way around the fault.
func (c *afflicted) empty(duty api.Duty) {
	id, avoided := uint32(1+c.random.IntN(3)), c.emptied
	if c.random.IntN(4) > 0 && len(c.victims) > 0 {
		avoided = append(slices.Clone(avoided), c.victims[0])
	}
	for slices.Contains(avoided, id) {
		id = id%3 + 1
	}
	c.emptied = append(c.emptied, id)
	c.wish(fmt.Sprint(duty, " for node ", id), func(ctx context.Context) error {
		_, err := c.admin().SetDuty(ctx, &api.SetDuty{Node: id, Duty: duty})
		return err
	})
}

func (c *afflicted) split() {
	p := c.layout().Partition(uint32(1 + c.random.IntN(2)))
	c.wish(fmt.Sprint("a split of partition ", p.Id), func(ctx context.Context) error {
		_, err := c.admin().Split(ctx, &api.Split{Partition: p.Id, At: (p.Slot + p.SlotEnd) / 2})
		if c.layout().Partition(p.Id).SlotEnd < p.SlotEnd { // An attempt that failed has had its effect.
			return nil
		}
		return err
	})
}

// rebalance lets the balancer begin moves for a moment.
func (c *afflicted) rebalance() {
	for _, ms := range []int64{1000, 0} {
		c.wish(fmt.Sprint("balancing after ", ms, " ms"), func(ctx context.Context) error {
			_, err := c.admin().Configure(ctx, &api.Configure{BalanceAfterMs: &ms})
			return err
		})
		time.Sleep(3 * time.Duration(ms) * time.Millisecond)
	}
}

// undone lists the operations that have yet to end, and the replicas that have yet to leave a node that is of no use.
func (c *afflicted) undone(fault string) (left []string) {
	operations, err := c.admin().ListOperations(c.t.Context(), &api.Empty{})
	if err != nil {
		return []string{err.Error()}
	}
	for _, op := range operations.Operations {
		left = append(left, op.String())
	}
	gone := c.emptied
	if fault == "failed disk" || fault == "dead node" {
		gone = slices.Concat(gone, c.victims)
	}
	for _, p := range c.layout().Partitions {
		if len(p.Nodes) != 3 || slices.ContainsFunc(gone, p.IsOn) {
			left = append(left, fmt.Sprintf("partition %d is on nodes %v", p.Id, p.Hosts()))
		}
	}
	if partitions := len(c.layout().DataPartitions()); partitions != 3 {
		left = append(left, fmt.Sprint("there are ", partitions, " partitions"))
	}
	return left
}

// A drain, a removal, a split, the balancer's moves and one fault come in a random order, at random times. The fault is
// never mended. Enough sound nodes are left, so everything must end, and every acknowledged write must be there.
func TestOperationsEndUnderAFaultThatLasts(t *testing.T) {
	t.Parallel()
	for seed := *firstLasting; seed < *firstLasting+*lastingSeeds; seed++ {
		fault := lastingFaults[seed%uint64(len(lastingFaults))]
		t.Run(fmt.Sprint(seed, " ", fault), func(t *testing.T) {
			t.Parallel()
			c := newAfflicted(t, seed)
			through := c.Addrs[c.AddNode()]
			c.wish("the settings", func(ctx context.Context) error {
				_, err := c.admin().Configure(ctx, &api.Configure{ReplaceAfterMs: new(int64(2000)), BalanceAfterMs: new(int64)})
				return err
			})
			keys := apiconnect.NewKeysClient(c.Client.At(through))
			stopWriting := keepWriting(t, keys)

			events := []func(){
				func() { c.strike(fault) }, func() { c.empty(api.Duty_DUTY_DRAIN) }, func() { c.empty(api.Duty_DUTY_REMOVE) }, c.split, c.rebalance,
			}
			// The fault is among the first three, or there would often be nothing left for it to hold up.
			c.random.Shuffle(len(events)-1, func(i, j int) { events[i+1], events[j+1] = events[j+1], events[i+1] })
			at := c.random.IntN(3)
			events[0], events[at] = events[at], events[0]
			for _, event := range events {
				event()
				time.Sleep(time.Duration(c.random.IntN(1500)) * time.Millisecond)
			}
			for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
				left := c.undone(fault)
				if len(left) == 0 {
					break
				}
				if time.Since(began) > 2*time.Minute {
					status, _ := c.admin().Status(t.Context(), &api.Empty{})
					t.Fatalf("two minutes later:\n%s\n%v", strings.Join(left, "\n"), status)
				}
			}

			for _, key := range stopWriting() {
				if got, err := keys.Get(t.Context(), &api.Get{Key: key}); err != nil || got.Version == 0 {
					t.Fatalf("the acknowledged key %s reads as %v, %v", key, got, err)
				}
			}
		})
	}
}

// keepWriting puts new keys until stop is called, which needs one more to be acknowledged, and gives all that were.
func keepWriting(t *testing.T, keys apiconnect.KeysClient) (stop func() []string) {
	var (
		acknowledged []string
		stopping     atomic.Bool
		writing      sync.WaitGroup
	)
	t.Cleanup(writing.Wait)
	writing.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			key, last := fmt.Sprint("key-", i), stopping.Load()
			_, err := keys.Put(ctx, &api.Put{Key: key})
			cancel()
			if err == nil {
				acknowledged = append(acknowledged, key)
			} else if last {
				t.Errorf("a write fails after all operations have ended: %v", err)
			}
			if last {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() []string {
		stopping.Store(true)
		writing.Wait()
		return acknowledged
	}
}
