// Package dev runs a cluster on one machine, for trying Keelson out and developing against it.
package dev

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/console"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/trust"
)

// Options left at zero are those that the folder was first started with, or else the defaults.
type Options struct {
	Dir                               string `json:"-"`
	Nodes, Partitions, Replicas, Port int
}

const (
	// optionsFile is written once the cluster has been founded.
	optionsFile = "cluster.json"
	defaultPort = 7420

	startTime = 2 * time.Minute
	pollDelay = 20 * time.Millisecond
)

// Run stops the nodes and returns when ctx ends. A node that exits before that stays down.
func Run(ctx context.Context, opts Options, out io.Writer) error {
	if err := os.MkdirAll(opts.Dir, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(opts.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("the folder %s is in use by another process: stop that, or choose another with --dir", opts.Dir)
	}
	defer lock.Close()
	founded, err := opts.complete()
	if err != nil {
		return err
	}
	nodes := newNodes(opts)
	defer nodes.stop()
	if err := start(ctx, opts, nodes, founded); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	announce(out, opts, nodes)
	for up := len(nodes.all); up > 0; up-- {
		select {
		case n := <-nodes.exited:
			fmt.Fprintf(out, "The node at %s has stopped (%v). To bring it back:\n  %s\n", n.addr, n.cmd.ProcessState, n.cmd)
		case <-ctx.Done():
			return nil
		}
	}
	return errors.New("every node has stopped")
}

// complete fills in the options, and reports whether the folder has a cluster.
func (o *Options) complete() (founded bool, err error) {
	saved := Options{Nodes: 1, Partitions: 1, Port: defaultPort}
	data, err := os.ReadFile(filepath.Join(o.Dir, optionsFile))
	if founded = err == nil; founded {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read %s: %w", optionsFile, err)
	}
	o.Nodes, o.Partitions = cmp.Or(o.Nodes, saved.Nodes), cmp.Or(o.Partitions, saved.Partitions)
	o.Replicas, o.Port = cmp.Or(o.Replicas, saved.Replicas), cmp.Or(o.Port, saved.Port)
	if min(o.Nodes, o.Partitions, o.Port) < 1 || o.Replicas < 0 || o.Nodes > 1<<16-o.Port {
		return false, errors.New("--nodes, --partitions and --port must be above 0, and every node's port below 65536")
	}
	layout, refusal := directory.Plan(o.init())
	if refusal != nil {
		return false, errors.New(refusal.Message)
	}
	o.Replicas = len(layout.Partitions[0].Nodes)
	// Nodes know each other by address, but a lone node can move.
	if saved.Dir = o.Dir; saved.Nodes == 1 {
		saved.Port = o.Port
	}
	if founded && *o != saved {
		return false, fmt.Errorf("%s holds a cluster with --nodes %d --partitions %d --replicas %d --port %d: "+
			"leave those flags out, or choose another folder with --dir", o.Dir, saved.Nodes, saved.Partitions, saved.Replicas, saved.Port)
	}
	return founded, nil
}

func (o Options) init() *api.Init {
	init := &api.Init{Partitions: uint32(o.Partitions), Replicas: uint32(o.Replicas)}
	for i := range o.Nodes {
		init.Addrs = append(init.Addrs, fmt.Sprint("127.0.0.1:", o.Port+i))
	}
	return init
}

// start returns once every partition has a leader.
func start(ctx context.Context, opts Options, nodes *nodes, founded bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	if err := nodes.start(); err != nil {
		return err
	}
	var status *api.NodeStatus
	for _, n := range nodes.all {
		err := nodes.await(ctx, func() (err error) {
			status, err = admin(n.addr).LocalStatus(ctx, &api.Empty{})
			return err
		})
		if err != nil {
			return err
		}
	}
	first := admin(nodes.all[0].addr)
	if !founded && status.ClusterId == "" {
		if _, err := first.Init(ctx, opts.init()); err != nil {
			return err
		}
	}
	if !founded {
		if err := opts.save(); err != nil {
			return err
		}
	}
	return nodes.await(ctx, func() error { return hasLeaders(ctx, first) })
}

// save is atomic. If a power cut loses the file, the next start finds the cluster all the same.
func (o Options) save() error {
	data, _ := json.Marshal(o) // cannot fail
	path := filepath.Join(o.Dir, optionsFile)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func admin(addr string) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(trust.Client{}.At(addr))
}

func hasLeaders(ctx context.Context, cluster apiconnect.ClusterClient) error {
	status, err := cluster.Status(ctx, &api.Empty{})
	if err != nil {
		return err
	}
	led, problems := map[uint32]bool{}, map[uint32]string{}
	for _, node := range status.Nodes {
		for _, replica := range node.Replicas {
			led[replica.Partition] = led[replica.Partition] || replica.Leads()
			problems[replica.Partition] = cmp.Or(problems[replica.Partition], replica.Problem)
		}
	}
	for _, p := range status.Layout.Partitions {
		if !led[p.Id] {
			return fmt.Errorf("partition %d has no leader: %s", p.Id, problems[p.Id])
		}
	}
	return nil
}

func announce(out io.Writer, opts Options, nodes *nodes) {
	const listed = 15
	var list strings.Builder
	for i, n := range nodes.all[:min(listed, len(nodes.all))] {
		fmt.Fprintf(&list, "  node %-2d  %s  pid %d\n", i+1, n.addr, n.cmd.Process.Pid)
	}
	if more := len(nodes.all) - listed; more > 0 {
		fmt.Fprintf(&list, "  and %d more, each with its pid in a file beside its log\n", more)
	}
	// Three addresses, so that new clients still connect when one of the nodes is killed.
	var addrs []string
	for _, n := range nodes.all[:min(3, len(nodes.all))] {
		addrs = append(addrs, n.addr)
	}
	fmt.Fprintf(out, `Keelson is ready at %s, with its data and logs in %s.

%s
The console is at http://%s%s

To connect:

  export KEELSON_ADDR=%s
  keelson kv put greeting hello
  keelson cluster status

Ctrl-C stops it.
`, nodes.all[0].addr, opts.Dir, &list, nodes.all[0].addr, console.Path, strings.Join(addrs, ","))
}
