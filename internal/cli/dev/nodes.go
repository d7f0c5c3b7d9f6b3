package dev

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// stopTime is how long a node gets to stop before it is killed.
	stopTime = 5 * time.Second
	// seeds is how many nodes each is told to join.
	seeds = 3
)

// nodes are the child processes.
type nodes struct {
	all     []*node
	exited  chan *node
	running sync.WaitGroup
}

type node struct {
	addr, dir string
	cmd       *exec.Cmd
	// down is set if it has exited during the start.
	down bool
}

func (ns *nodes) up() []*node {
	return slices.DeleteFunc(slices.Clone(ns.all), func(n *node) bool { return n.down })
}

func newNodes(opts Options) *nodes {
	ns := &nodes{exited: make(chan *node, opts.Nodes)}
	for i, addr := range opts.init().Addrs {
		ns.all = append(ns.all, &node{addr: addr, dir: nodeDir(opts.Dir, i+1)})
	}
	return ns
}

func nodeDir(dir string, id int) string { return filepath.Join(dir, fmt.Sprint("node", id)) }

// ProcessID is that with which a node of the cluster in dir was last started by Run.
func ProcessID(dir string, id int) (int, error) {
	text, err := os.ReadFile(nodeDir(dir, id) + ".pid")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// NodeEnvironment gives each of the nodes on one machine its share of the cores, unless $GOMAXPROCS
// is set. Otherwise each would wake threads, and collect its garbage, as if it had them all.
func NodeEnvironment(nodes int) []string {
	// One for the loop, one for its connections, and one for flushes and the collector.
	const least = 3
	cores := runtime.GOMAXPROCS(0)
	share := min(max(cores/nodes, least), cores)
	return append([]string{fmt.Sprint("GOMAXPROCS=", share)}, os.Environ()...)
}

func (ns *nodes) start() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var join []string
	for _, n := range ns.all {
		// Otherwise another cluster's node could answer in place of ours.
		probe, err := net.Listen("tcp", n.addr)
		if err != nil {
			return fmt.Errorf("%w: stop what uses that port, or choose others with --port", err)
		}
		probe.Close()
		join = append(join, n.addr)
	}
	join = join[:min(seeds, len(join))]
	for _, n := range ns.all {
		cmd := exec.Command(self, "node", "--dir", n.dir, "--listen", n.addr, "--join", strings.Join(join, ","))
		cmd.Env = append(NodeEnvironment(len(ns.all)), "KEELSON_CERTS=", "KEELSON_INSECURE=false") // those are for another cluster
		if err := ns.launch(n, cmd); err != nil {
			return err
		}
	}
	return nil
}

// launch starts a node's process, with its log and its pid in files beside its folder.
func (ns *nodes) launch(n *node, cmd *exec.Cmd) error {
	log, err := os.OpenFile(n.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	if err := cmd.Start(); err != nil {
		return err
	}
	n.cmd = cmd
	ns.running.Go(func() {
		_ = cmd.Wait() // ProcessState tells how it went
		ns.exited <- n
	})
	return os.WriteFile(n.dir+".pid", []byte(strconv.Itoa(cmd.Process.Pid)), 0o600)
}

// await asks until check succeeds, a node exits or ctx ends.
func (ns *nodes) await(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollDelay):
		case n := <-ns.exited:
			log, _ := os.ReadFile(n.dir + ".log") // the exit is the news, with or without its reason
			lines := strings.Split(strings.TrimSpace(string(log)), "\n")
			return exitError{fmt.Errorf("the node at %s did not start (%v): %s", n.addr, n.cmd.ProcessState, lines[len(lines)-1]), n}
		case <-ctx.Done():
			return fmt.Errorf("the cluster did not come up: %w", err)
		}
	}
}

func (ns *nodes) stop() {
	signal := func(s os.Signal) {
		for _, n := range ns.all {
			if n.cmd != nil {
				_ = n.cmd.Process.Signal(s) // it may have exited
			}
		}
	}
	signal(syscall.SIGTERM)
	defer time.AfterFunc(stopTime, func() { signal(os.Kill) }).Stop()
	ns.running.Wait()
}

// exitError ends a wait because a node has exited.
type exitError struct {
	error
	node *node
}
