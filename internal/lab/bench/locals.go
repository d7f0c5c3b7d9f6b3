package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// local is a part that the benchmark has started itself.
type local struct {
	*process.Process
	program string // if not tidewell
	args    []string
	zone    string // none for the gateway, or if the cluster is somebody else's
}

func (l *local) start() error {
	if l.program != "" {
		return l.Start(l.program, l.args...)
	}
	program, err := process.Program(process.Tidewell)
	if err != nil {
		return err
	}
	return l.Start(program, l.args...)
}

func (c *crew) startLocals() (err error) {
	r := c.run
	if c.gatewayPort, err = process.ReservePort(); err != nil {
		return err
	}
	newLocal := func(role part.Role, name, zone string, args ...string) *local {
		p := &process.Process{Name: name, Log: filepath.Join(r.folder, name+".log"), Env: os.Environ()}
		if role == part.Worker {
			p.Env = slices.DeleteFunc(p.Env, tunesRuntime)
		}
		if r.Secure {
			p.Env = append(p.Env, r.credentials.Environment()...)
		}
		if r.OneConnection {
			p.Env = append(p.Env, "KEELSON_ONE_CONNECTION=1")
		}
		if r.cluster == nil {
			zone = ""
		} else if zone != "" {
			p.Env = append(p.Env, "KEELSON_ZONE="+zone)
		}
		return &local{Process: p, zone: zone, args: append([]string{string(role), "--bench", c.listener.Addr().String()}, args...)}
	}
	c.generator = newLocal(part.Generator, "generator", r.GeneratorZone)
	c.generator.Cores = r.generatorCores
	c.gateway = newLocal(part.Gateway, "gateway", "", "--listen", c.gatewayPort.Addr, "--ledger", r.ledger())
	for i := range r.Workload.Workers {
		name := "worker" + strconv.Itoa(i+1)
		worker := newLocal(part.Worker, name, zoneInTurn(i), "--name", name)
		if command := r.WorkerCommand; len(command) > 0 {
			worker.program, worker.args = command[0], slices.Concat(command[1:], worker.args[1:])
		}
		c.workers = append(c.workers, worker)
	}
	return parallel.Each(c.locals(), (*local).start)
}

// tunesRuntime tells whether a NAME=value of the environment would make a worker other than plain.
// To measure a tuned worker on purpose, start it through env with --worker-command.
func tunesRuntime(variable string) bool {
	name, _, _ := strings.Cut(variable, "=")
	return slices.Contains([]string{"GOMAXPROCS", "GOGC", "GOMEMLIMIT", "GODEBUG", "NODE_OPTIONS", "UV_THREADPOOL_SIZE"}, name)
}

func (c *crew) locals() []*local {
	if c.generator == nil {
		return nil
	}
	return append([]*local{c.generator, c.gateway}, c.workers...)
}

// localNamed is nil for a part that was started by hand.
func (c *crew) localNamed(name string) *local {
	for _, l := range c.locals() {
		if l.Name == name {
			return l
		}
	}
	return nil
}

func (c *crew) crash() (err error) {
	for _, l := range c.locals() {
		err = errors.Join(err, l.Crash())
	}
	return err
}

// restart returns once a local part has its seat again.
func (c *crew) restart(ctx context.Context, l *local) error {
	c.mu.Lock()
	s := c.seats[l.Name]
	lives := s.lives
	c.mu.Unlock()
	if err := l.start(); err != nil {
		return err
	}
	return c.await(ctx, func() bool { return s.lives > lives })
}
