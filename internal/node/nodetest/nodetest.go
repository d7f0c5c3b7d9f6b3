// Package nodetest runs a cluster inside a test's process: real nodes, sockets and disks.
package nodetest

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/storage/witness"
	"keelson.dev/keelson/internal/wire/trust"
)

// Options size the cluster. The zero value is one node with one partition.
type Options struct {
	Nodes, Partitions, Replicas int
	// Format is that in which it is founded. The default is the newest, unless one replica is to be spread over
	// several nodes. It is then the last that allows this.
	Format uint32
	// Secure gives each node a certificate, and so turns on TLS and tokens.
	Secure bool
	// Empty leaves the nodes unfounded.
	Empty bool
	// Configure changes node i's configuration, at each of its starts.
	Configure func(i int, cfg *node.Config)
}

// Cluster is stopped when the test ends.
type Cluster struct {
	Addrs  []string
	Layout *api.Layout // as it was founded
	// Client is an operator's, if the cluster is secure. CertsDir is then the Authority's folder.
	Client    trust.Client
	Authority *trust.Authority
	CertsDir  string
	// WitnessDir is the memory of the nodes' machine.
	WitnessDir string

	t     testing.TB
	opts  Options
	dir   string
	ports []*port
	nodes []*node.Node
	certs []*trust.Certs
	joins [][]string
}

// Start returns once the cluster is founded. Requests wait for its first leaders by themselves.
func Start(t testing.TB, opts Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, opts: opts, dir: t.TempDir()}
	// Where there is no such folder, nodes do without.
	c.WitnessDir, _ = os.MkdirTemp(witness.Dir, "keelson-test-")
	t.Cleanup(c.close)
	if opts.Secure {
		c.secure()
	}
	for range cmp.Or(opts.Nodes, 1) {
		c.startNode(nil)
	}
	if opts.Empty {
		return c
	}
	init := &api.Init{Addrs: c.Addrs, Partitions: uint32(opts.Partitions), Replicas: uint32(opts.Replicas)}
	inFormat := uint32(format.Newest)
	if opts.Replicas == 1 && opts.Nodes > 1 {
		inFormat = placement.OneNodeSince - 1
	}
	var err error
	if c.Layout, err = c.nodes[0].InitIn(t.Context(), cmp.Or(opts.Format, inFormat), init); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *Cluster) secure() {
	var err error
	c.CertsDir = filepath.Join(c.dir, "certs")
	if c.Authority, err = trust.NewAuthority(c.CertsDir); err != nil {
		c.t.Fatal(err)
	}
	c.Client.Certs = c.Issue(trust.Operator, "operator")
}

// Issue makes a certificate of a secure cluster, in the folder of that name under CertsDir.
func (c *Cluster) Issue(role trust.Role, name string) *trust.Certs {
	c.t.Helper()
	dir, err := c.Authority.Issue(trust.Holder{Role: role, Names: []string{name}}, trust.DefaultLifetime)
	if err != nil {
		c.t.Fatal(err)
	}
	certs, err := trust.Load(dir, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return certs
}

func (c *Cluster) startNode(join []string) (i int) {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	i = len(c.nodes)
	c.Addrs, c.ports = append(c.Addrs, listener.Addr().String()), append(c.ports, hold(listener))
	c.nodes, c.joins = append(c.nodes, nil), append(c.joins, join)
	c.certs = append(c.certs, nil)
	if c.opts.Secure {
		c.certs[i] = c.Issue(trust.Node, fmt.Sprint("node", i+1))
	}
	c.Restart(i)
	return i
}

// AddNode starts one more node, and returns its index once it has joined.
func (c *Cluster) AddNode() int {
	c.t.Helper()
	i := c.startNode(slices.Clone(c.Addrs))
	if i == 1 {
		c.Expect(c.Addrs[i])
	}
	c.Await("the new node to join", func() bool { return c.nodes[i].Layout() != nil })
	return i
}

// Expect restarts the first node with another's address, as an operator must before a cluster of one can grow.
func (c *Cluster) Expect(addr string) {
	c.t.Helper()
	c.joins[0] = append(c.joins[0], addr)
	c.Restart(0)
}

// Node is node i, or nil while it is stopped.
func (c *Cluster) Node(i int) *node.Node { return c.nodes[i] }

// Await polls until something holds. Its limit only keeps a broken test from hanging.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			c.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// Split halves a partition, and returns when that is over.
func (c *Cluster) Split(partition uint32) {
	c.t.Helper()
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	p := c.nodes[0].Layout().Partition(partition)
	if _, err := admin.Split(c.t.Context(), &api.Split{Partition: partition, At: (p.Slot + p.SlotEnd) / 2}); err != nil {
		c.t.Fatal(err)
	}
	c.Await("the split", func() bool {
		now := c.nodes[0].Layout().Partition(partition)
		return now.SlotEnd < p.SlotEnd && now.OtherHalf == 0
	})
}

// Token makes one in a secure cluster, and gives a client that has nothing else.
func (c *Cluster) Token(wish *api.CreateToken) trust.Client {
	c.t.Helper()
	created, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Create(c.t.Context(), wish)
	if err != nil {
		c.t.Fatal(err)
	}
	client, err := trust.NewClient(created.Secret, filepath.Join(c.CertsDir, trust.CAFile), "")
	if err != nil {
		c.t.Fatal(err)
	}
	return client
}

// Dir is node i's data folder.
func (c *Cluster) Dir(i int) string { return filepath.Join(c.dir, fmt.Sprint("node", i+1)) }

// Stop stops node i without warning. Its node id is i+1.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	if n := c.nodes[i]; n != nil {
		c.nodes[i] = nil
		if err := n.Close(); err != nil {
			c.t.Errorf("stop node %d: %v", i+1, err)
		}
	}
}

// Restart starts node i again on its folder, stopping it first if it runs.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	c.Stop(i)
	logs := slog.NewTextHandler(newOutput(c.t), &slog.HandlerOptions{Level: slog.LevelWarn})
	cfg := node.Config{
		Dir: c.Dir(i), Listener: c.ports[i].lend(), Join: c.joins[i], WitnessDir: c.WitnessDir,
		Certs: c.certs[i], Logger: slog.New(logs).With("node", i+1),
	}
	if c.opts.Configure != nil {
		c.opts.Configure(i, &cfg)
	}
	var err error
	if c.nodes[i], err = node.Start(cfg); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) close() {
	for i, port := range c.ports {
		c.Stop(i)
		port.Close()
	}
	if c.WitnessDir != "" {
		os.RemoveAll(c.WitnessDir)
	}
}

// InMemory is an Options.Configure that gives each node a disk in memory, which a restart empties. It is for a test that
// counts attempts or must end within a period of the system's own, and that the syncs of other tests must not hold up.
func InMemory(_ int, cfg *node.Config) { cfg.FS = vfs.NewMem() }
