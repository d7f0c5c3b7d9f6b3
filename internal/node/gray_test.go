package node_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/fitness"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

// grayCluster has four nodes and one partition. Its disks are in memory, so only a fault makes one slow.
type grayCluster struct {
	*nodetest.Cluster
	t *testing.T
	// cut has the ends of a link that loses everything. slowLinks and slowDisk are the ids of nodes.
	cut                 atomic.Pointer[[2]uint32]
	slowLinks, slowDisk atomic.Uint32
}

func newGrayCluster(t *testing.T, secure bool) *grayCluster {
	c := &grayCluster{t: t}
	c.cut.Store(new([2]uint32))
	var addrs atomic.Pointer[[]string]
	addrs.Store(new([]string))
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3, Secure: secure, Configure: func(i int, cfg *node.Config) {
		id := uint32(i + 1)
		cfg.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if c.slowDisk.Load() == id && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		}))
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &grayConn{Conn: conn, cluster: c, from: id, to: func() uint32 { return uint32(slices.Index(*addrs.Load(), addr) + 1) }}, nil
		}
	}})
	addrs.Store(&c.Addrs)
	return c
}

// grayConn harms what its dialer writes, which is enough to hold up every exchange.
type grayConn struct {
	net.Conn
	cluster *grayCluster
	from    uint32
	to      func() uint32
	holed   atomic.Bool
}

func (c *grayConn) Write(b []byte) (int, error) {
	ends := []uint32{c.from, c.to()}
	if cut := c.cluster.cut.Load(); slices.Contains(ends, cut[0]) && slices.Contains(ends, cut[1]) && cut[0] != 0 {
		c.holed.Store(true)
	}
	if c.holed.Load() {
		return len(b), nil
	}
	if slow := c.cluster.slowLinks.Load(); slow != 0 && slices.Contains(ends, slow) {
		time.Sleep(60 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

// status is asked of one node, and says how another is.
func (c *grayCluster) status(asked, of uint32) *api.NodeStatus {
	return sure(apiconnect.NewClusterClient(c.Client.At(c.Addrs[asked-1])).Status(c.t.Context(), &api.Empty{})).Nodes[of-1]
}

func (c *grayCluster) replica(id uint32) *api.ReplicaStatus {
	status := sure(apiconnect.NewClusterClient(c.Client.At(c.Addrs[id-1])).LocalStatus(c.t.Context(), &api.Empty{}))
	if i := slices.IndexFunc(status.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == 1 }); i >= 0 {
		return status.Replicas[i]
	}
	return nil
}

// roles gives the partition's leader, and the node that has no replica of it.
func (c *grayCluster) roles() (leader, outsider uint32) {
	c.Await("a leader", func() bool {
		for id := uint32(1); id <= 4; id++ {
			if !slices.Contains(c.Layout.Partition(1).Nodes, id) {
				outsider = id
			} else if c.replica(id).Leads() {
				leader = id
			}
		}
		return leader != 0
	})
	return leader, outsider
}

// clientOf sends everything through one node, and knows of no other.
func (c *grayCluster) clientOf(id uint32) client {
	d := sure(driver.Connect(c.t.Context(), driver.Options{
		Addrs: []string{c.Addrs[id-1]}, OneConnection: true,
		Dial: func(ctx context.Context, _ string) (*transport.Conn, error) {
			return c.Client.Dial(ctx, c.Addrs[id-1], api.CallsPath, nil)
		},
	}))
	c.t.Cleanup(func() { d.Close() })
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	c.t.Cleanup(cancel)
	return client{d, c.t, ctx}
}

func TestCallsFindAWayAroundACutLinkAndReturn(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("secure=", secure), func(t *testing.T) {
			t.Parallel()
			c := newGrayCluster(t, secure)
			leader, outsider := c.roles()
			client := c.clientOf(outsider)
			client.put("k", "before")

			c.cut.Store(&[2]uint32{leader, outsider})
			client.put("k", "meanwhile")
			for asked := uint32(1); asked <= 4; asked++ {
				c.Await(fmt.Sprint("node ", asked, " to name the link"), func() bool {
					return slices.ContainsFunc(c.status(asked, outsider).Detours, func(d *api.Detour) bool { return d.To == leader })
				})
			}
			client.expect(linearizable, "k", "meanwhile")

			c.cut.Store(new([2]uint32))
			c.Await("the detour to end", func() bool { return len(c.status(outsider, outsider).Detours) == 0 })
			client.put("k", "after")
		})
	}
}

func TestAnAilingLeaderHandsOverAndSaysWhy(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"slow_disk", "slow_links"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := newGrayCluster(t, false)
			leader, outsider := c.roles()
			client := c.clientOf(outsider)
			writeUntil := func(what string, holds func() bool) {
				c.Await(what, func() bool {
					client.put("k", what)
					return holds()
				})
			}
			// The leader learns how long its commits usually take.
			began := time.Now()
			writeUntil("some samples", func() bool { return time.Since(began) > 4*fitness.SampleEvery })

			fault := map[string]*atomic.Uint32{"slow_disk": &c.slowDisk, "slow_links": &c.slowLinks}[kind]
			fault.Store(leader)
			writeUntil("the hand-over", func() bool {
				r := c.replica(leader)
				return !r.Leads() && r.Ailment.GetKind() == kind
			})
			fault.Store(0)
			writeUntil("the recovery", func() bool { return c.replica(leader).Ailment == nil })
		})
	}
}
