package scale

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"keelson.dev/keelson/internal/cli/dev"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/storage/witness"
)

const pollEvery = 50 * time.Millisecond

// devCluster is `keelson dev`, as a user would start it.
type devCluster struct {
	opts    Options
	dir     string
	process *process.Process
	// pids are the nodes', by their id less one.
	pids []int
}

func newDevCluster(dir string, opts Options) *devCluster {
	c := &devCluster{opts: opts, dir: dir}
	c.process = &process.Process{
		Name: "keelson dev", Log: filepath.Join(dir, "dev.log"), Env: append(os.Environ(), "KEELSON_WITNESS_DIR="+c.witnessDir()),
	}
	return c
}

func (c *devCluster) witnessDir() string { return filepath.Join(witness.Dir, filepath.Base(c.dir)) }

// start returns once `keelson dev` says that it is ready.
func (c *devCluster) start(ctx context.Context) error {
	program, err := process.Program(process.Keelson)
	if err != nil {
		return err
	}
	err = c.process.Start(program, "dev", "--dir", c.dir,
		"--nodes", strconv.Itoa(c.opts.Nodes), "--partitions", strconv.Itoa(c.opts.Partitions), "--port", strconv.Itoa(c.opts.Port))
	for err == nil && !strings.Contains(c.process.LogTail(), "Keelson is ready") {
		err = errors.Join(c.process.Crash(), sleep(ctx, pollEvery))
	}
	for id := 1; id <= c.opts.Nodes && err == nil; id++ {
		var pid int
		pid, err = dev.ProcessID(c.dir, id)
		c.pids = append(c.pids, pid)
	}
	return err
}

func (c *devCluster) stop() (err error) {
	if c.process.Up() {
		err = c.process.Terminate()
	}
	return errors.Join(err, os.RemoveAll(c.witnessDir()))
}

// seeds are the addresses that `keelson dev` gives its users.
func (c *devCluster) seeds() string {
	var addrs []string
	for i := range min(3, c.opts.Nodes) {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", c.opts.Port+i))
	}
	return strings.Join(addrs, ",")
}

// cpu is that of the nodes and of `keelson dev` itself.
func (c *devCluster) cpu() time.Duration {
	sum := c.process.Usage().CPU
	for _, pid := range c.pids {
		sum += process.ReadUsage(pid).CPU
	}
	return sum
}
