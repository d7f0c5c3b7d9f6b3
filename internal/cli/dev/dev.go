// Package dev runs a cluster on one machine, for trying Keelson out and developing against it.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/console"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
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

// start returns once every partition has a leader.
func start(ctx context.Context, opts Options, nodes *nodes, founded bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	if err := nodes.start(); err != nil {
		return err
	}
	if founded {
		return awaitRestart(ctx, nodes)
	}
	var status *api.NodeStatus // the last node's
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
	if status.ClusterId == "" {
		if _, err := first.Init(ctx, opts.init()); err != nil && !isServing(ctx, nodes) {
			return err
		}
	}
	if err := opts.save(); err != nil {
		return err
	}
	err := nodes.await(ctx, func() error { return hasLeaders(ctx, first) })
	if stopped, ok := errors.AsType[exitError](err); ok && isServing(ctx, nodes) {
		nodes.exited <- stopped.node // for Run to report
		return nil
	}
	return err
}

// awaitRestart is start for a folder that holds a cluster. That goes on without the nodes that exit, as one does that was removed.
func awaitRestart(ctx context.Context, nodes *nodes) error {
	var exits error
	for len(nodes.up()) > 0 {
		err := nodes.await(ctx, func() error {
			for _, n := range nodes.up() {
				if _, err := admin(n.addr).LocalStatus(ctx, &api.Empty{}); err != nil {
					return err
				}
			}
			return hasLeaders(ctx, admin(nodes.up()[0].addr))
		})
		if stopped, ok := errors.AsType[exitError](err); ok {
			stopped.node.down, exits = true, errors.Join(exits, err)
			defer func() { nodes.exited <- stopped.node }() // for Run to report
		} else if err != nil {
			return errors.Join(exits, err)
		} else {
			return nil
		}
	}
	return exits
}

// isServing tells whether some node has a replica that takes part in its group. Users can then be at work already, and
// may kill a node before start is over, as the tutorial does. That must not take the other nodes down.
func isServing(ctx context.Context, nodes *nodes) bool {
	return slices.ContainsFunc(nodes.all, func(n *node) bool {
		status, _ := admin(n.addr).LocalStatus(ctx, &api.Empty{})
		return slices.ContainsFunc(status.GetReplicas(), (*api.ReplicaStatus).TakesPart)
	})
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
	for _, n := range nodes.up()[:min(3, len(nodes.up()))] {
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
`, addrs[0], opts.Dir, &list, addrs[0], console.Path, strings.Join(addrs, ","))
}
