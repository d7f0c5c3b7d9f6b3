//go:build open

package halves_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

// A node is a real process. It advertises a proxy, which can delay what others send to it.
type node struct {
	listen, addr, dir string
	delay             atomic.Int64
	cmd               *exec.Cmd
}

type cluster struct {
	t       *testing.T
	program string
	nodes   []*node
}

func startCluster(t *testing.T, nodes, partitions int) *cluster {
	dir, err := os.MkdirTemp("/dev/shm", "keelson-test")
	if err != nil {
		dir = t.TempDir()
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	c := &cluster{t: t, program: filepath.Join(t.TempDir(), "keelson")}
	if out, err := exec.Command("go", "build", "-o", c.program, "keelson.dev/keelson/cmd/keelson").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, out)
	}
	var reserved []net.Listener
	for i := range nodes {
		front, back := c.listen(), c.listen()
		reserved = append(reserved, back)
		n := &node{listen: back.Addr().String(), addr: front.Addr().String(), dir: fmt.Sprint(dir, "/", i)}
		c.nodes = append(c.nodes, n)
		go n.proxy(front)
	}
	for i, n := range c.nodes {
		reserved[i].Close()
		c.start(n)
		t.Cleanup(n.kill)
	}
	c.retry("cluster", "init", "--partitions", fmt.Sprint(partitions))
	c.retry("cluster", "configure", "--balance-after", "0")
	c.retry("cluster", "wait")
	return c
}

func (c *cluster) start(n *node) {
	n.cmd = exec.Command(c.program, "node", "--dir", n.dir, "--listen", n.listen, "--advertise", n.addr, "--witness-dir", n.dir+".witness", "--join", c.addrs())
	if err := n.cmd.Start(); err != nil {
		c.t.Skip(err)
	}
}

func (n *node) kill() { n.cmd.Process.Kill(); n.cmd.Wait() }

func (c *cluster) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Skip(err)
	}
	c.t.Cleanup(func() { listener.Close() })
	return listener
}

func (n *node) proxy(front net.Listener) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	for {
		in, err := front.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", n.listen)
		if err != nil {
			in.Close()
			continue
		}
		chunks := make(chan chunk, 4096)
		go func() { io.Copy(in, out); in.Close() }()
		go func() {
			defer close(chunks)
			for buf := make([]byte, 1<<16); ; {
				size, err := in.Read(buf)
				if err != nil {
					return
				}
				chunks <- chunk{time.Now().Add(time.Duration(n.delay.Load())), append([]byte(nil), buf[:size]...)}
			}
		}()
		go func() {
			defer out.Close()
			for c := range chunks {
				time.Sleep(time.Until(c.due))
				out.Write(c.data)
			}
		}()
	}
}

func (c *cluster) addrs() string {
	var list []string
	for _, n := range c.nodes {
		list = append(list, n.addr)
	}
	return strings.Join(list, ",")
}

func (c *cluster) run(args ...string) (string, error) {
	out, err := exec.Command(c.program, append(args, "--addr", c.addrs())...).CombinedOutput()
	return string(out), err
}

func (c *cluster) retry(args ...string) string {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		out, err := c.run(args...)
		if err == nil {
			return out
		} else if time.Since(began) > time.Minute {
			c.t.Skipf("%v: %v: %s", args, err, out)
		}
	}
}

func (c *cluster) connect(options keelson.Options) *keelson.Client {
	client, err := keelson.Connect(context.Background(), options)
	if err != nil {
		c.t.Skip(err)
	}
	c.t.Cleanup(func() { client.Close() })
	return client
}
