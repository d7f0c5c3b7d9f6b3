//go:build linux

package rig

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keelson.dev/keelson/verify/record"
)

// settleTime is how long a cluster may take to get well once a fault has ended.
const settleTime = 90 * time.Second

// Cluster is a cluster as its operator sees it. If its nodes run elsewhere, set only the exported fields.
type Cluster struct {
	// Program is the path of keelson, and Dir is for logs, disks and backups.
	Program, Dir string
	Log          *record.Log
	Addrs        []string
	// CA and Token, an admin's, are set for a secured cluster.
	CA, Token string

	nodes   []*node
	net     *network
	certs   string
	witness string
	// wrongClock is by how much the first node's clock is always wrong.
	wrongClock time.Duration
}

// witnessPrefix begins the name of the folder in which the nodes have their shared memory.
const witnessPrefix = "keelson-verify-"

type node struct {
	process
	addr, disk, witness string
}

// Shape says what cluster to start.
type Shape struct {
	Nodes, Partitions int
	Secure, Proxied   bool
	// WrongClock is added to the first node's time of day, in whole seconds. The program must be built with Overlay.
	WrongClock time.Duration
}

// Start runs empty nodes on this machine.
func (c *Cluster) Start(shape Shape) (err error) {
	if c.witness, err = os.MkdirTemp("/dev/shm", witnessPrefix); err != nil {
		return err
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	// An address of its own keeps a stopped node's port from being taken by somebody else.
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	if shape.Secure {
		certs := filepath.Join(c.Dir, "certs")
		if _, err := c.run(settleTime, "certs", "init", host, "--dir", certs); err != nil {
			return err
		}
		c.certs = certs
	}
	c.net = &network{conns: map[net.Conn]bool{}, sources: sources{pids: c.pids}}
	if err := c.layOut(shape, host); err != nil {
		return err
	}
	if shape.WrongClock != 0 {
		if err := c.misset(shape.WrongClock); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		n.words = append(n.words, "--join", strings.Join(c.Addrs, ","))
		if err := n.start(); err != nil {
			return err
		}
	}
	return nil
}

// zoneOf deals three zones to the nodes, and likewise to the workers.
func zoneOf(i int) string { return []string{"a", "b", "c"}[i%3] }

func (c *Cluster) layOut(shape Shape, host string) (err error) {
	for i := range shape.Nodes {
		name, listen := fmt.Sprint("node", i+1), fmt.Sprint(host, ":", 7421+i)
		n := &node{addr: listen, disk: filepath.Join(c.Dir, name), witness: filepath.Join(c.witness, name)}
		if shape.Proxied {
			if n.addr, err = c.net.proxy(i, host, listen); err != nil {
				return err
			}
		}
		n.log, n.output, n.env = c.Log, n.disk+".log", []string{dialsVariable + "=" + n.dials()}
		if err := os.WriteFile(n.dials(), make([]byte, 8*dials), 0o644); err != nil {
			return err
		}
		n.words = []string{c.Program, "node", "--dir", n.disk, "--witness-dir", n.witness, "--listen", listen, "--advertise", n.addr, "--zone", zoneOf(i)}
		if shape.Secure {
			n.words = append(n.words, "--certs", filepath.Join(c.certs, host))
		}
		c.nodes, c.Addrs = append(c.nodes, n), append(c.Addrs, n.addr)
	}
	return nil
}

func (c *Cluster) pids() (all []int64) {
	for _, n := range c.nodes {
		all = append(all, n.pid.Load())
	}
	return all
}

// Found makes a cluster of the nodes, with "cluster init" or "restore" and its arguments.
func (c *Cluster) Found(command ...string) error {
	// It is repeated, since a proxy accepts connections before its node does.
	if err := c.insist(append(command, "--nodes", strings.Join(c.Addrs, ","))...); err != nil {
		return err
	}
	if err := c.wait(); err != nil || c.certs == "" {
		return err
	}
	token, err := c.run(settleTime, "token", "create", "verify", "--right", "admin", "--all-namespaces")
	c.CA, c.Token = filepath.Join(c.certs, "ca.crt"), strings.TrimSpace(string(token))
	return err
}

// Stop kills the nodes that run here, and deletes their disks unless told to keep them.
func (c *Cluster) Stop(keepDisks bool) {
	for _, n := range c.nodes {
		n.stop(syscall.SIGKILL)
		if !keepDisks {
			os.RemoveAll(n.disk)
		}
	}
	if c.net != nil {
		c.net.close()
		os.RemoveAll(c.witness)
	}
}

// Env is how a program finds the cluster.
func (c *Cluster) Env() []string {
	return []string{"KEELSON_ADDR=" + strings.Join(c.Addrs, ","), "KEELSON_CA=" + c.CA, "KEELSON_TOKEN=" + c.Token}
}

// Build names the program's version.
func (c *Cluster) Build() string {
	text, err := c.run(settleTime, "version")
	if err != nil {
		return err.Error()
	}
	line, _, _ := strings.Cut(string(text), "\n")
	return strings.Join(strings.Fields(line), " ")
}

// run carries out a command as the operator, and returns what it printed.
func (c *Cluster) run(patience time.Duration, words ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.Program, words...)
	cmd.Env = append(os.Environ(), "KEELSON_ADDR="+strings.Join(c.Addrs, ","))
	if c.certs != "" {
		cmd.Env = append(cmd.Env, "KEELSON_CERTS="+filepath.Join(c.certs, "operator"))
	}
	var complaints strings.Builder
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		said := string(output) + complaints.String()
		return nil, fmt.Errorf("keelson %s: %w: %s", strings.Join(words, " "), cmp.Or(ctx.Err(), err), said[max(0, len(said)-600):])
	}
	return output, nil
}

// insist repeats a command that is harmless twice, until it succeeds or settleTime is over.
func (c *Cluster) insist(words ...string) (err error) {
	for deadline := time.Now().Add(settleTime); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if _, err = c.run(settleTime, words...); err == nil {
			break
		}
	}
	return err
}

// Configure changes one of the cluster's settings.
func (c *Cluster) Configure(flag, value string) error {
	return c.insist("cluster", "configure", flag, value)
}

func (c *Cluster) wait() error { return c.insist("cluster", "wait", "--at-most", "30s") }

func (c *Cluster) idOf(n *node) (uint32, error) {
	status, err := c.status()
	for _, member := range status.GetLayout().GetNodes() {
		if member.Addr == n.addr {
			return member.Id, nil
		}
	}
	return 0, cmp.Or(err, fmt.Errorf("the layout has no node at %s", n.addr))
}

// replicasOf lists the nodes that have a slot, by their places in Addrs.
func (c *Cluster) replicasOf(slot uint32) (places []int, err error) {
	status, err := c.status()
	for _, id := range status.GetLayout().Owner(slot).GetNodes() {
		places = append(places, slices.Index(c.Addrs, status.Layout.Addr(id)))
	}
	return places, err
}
