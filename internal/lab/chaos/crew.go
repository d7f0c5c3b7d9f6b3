package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// workerProgram calls clients.RunWorker when it is given --work.
const workerProgram = "internal/lab/cmd/chaos"

// crew is the worker processes, and the payment gateway that they call.
type crew struct {
	dir         string
	credentials cluster.Credentials
	addrs       []string
	gateway     *gateway.Server
	gatewayAddr string
	workers     []*worker
	lives       atomic.Int64
}

// worker is a worker process through all of its lives.
type worker struct {
	*process.Process
	// busy is held while a fault or a deploy has the worker down.
	busy sync.Mutex
	// version is that of the booking's code.
	version uint32
}

// start leaves the crew to be closed, also if it fails.
func (c *crew) start(seed uint64) (err error) {
	behavior := gateway.Behavior{MaxLatency: 30 * time.Millisecond, FailBefore: 0.1, FailAfter: 0.1, Decline: 0.1}
	if c.gateway, err = gateway.Open(filepath.Join(c.dir, "ledger"), seed, func() gateway.Behavior { return behavior }); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.gatewayAddr = listener.Addr().String()
	go func() { _ = c.gateway.Serve(listener) }() // if it fails, bookings do not end
	for i := range 3 {
		name := fmt.Sprint("worker", i+1)
		env := append(os.Environ(), c.credentials.Environment()...)
		env = append(env, "KEELSON_ZONE="+[]string{"a", "b", ""}[i]) // so a leader in a zone meets workers that are near, far and neither
		if i == 0 {                                                  // The others go straight to the leaders.
			env = append(env, "KEELSON_ONE_CONNECTION=1")
		}
		c.workers = append(c.workers, &worker{Process: &process.Process{Name: name, Env: env, Log: filepath.Join(c.dir, name+".log")}})
		err = errors.Join(err, c.spawn(c.workers[i]))
	}
	return err
}

// spawn gives each life of a worker its own record, and another node to try first.
func (c *crew) spawn(worker *worker) error {
	program, err := process.Program(workerProgram)
	if err != nil {
		return err
	}
	life := int(c.lives.Add(1))
	addrs := c.addrs[life%len(c.addrs)] + "," + strings.Join(c.addrs, ",")
	record := filepath.Join(c.dir, fmt.Sprint(worker.Name, "-", life, ".steps"))
	return worker.Start(program, "--work", record, "--addr", addrs, "--gateway", c.gatewayAddr, "--version", fmt.Sprint(worker.version))
}

// harass kills and freezes workers, one at a time. A freeze may outlast the worker's leases.
func (c *crew) harass(ctx context.Context, random *rand.Rand, until time.Time, report func(history.Op)) error {
	rest := func(atMost time.Duration) { wait.For(ctx, time.Duration(random.Int64N(int64(atMost)))) }
	for {
		rest(4 * time.Second)
		if ctx.Err() != nil || !time.Now().Before(until) {
			return nil
		}
		worker := c.workers[random.IntN(len(c.workers))]
		op := history.Op{Kind: history.Fault, Name: "kill a worker", Values: []string{worker.Name}, Call: history.Now()}
		down, up := worker.Kill, func() error { return c.spawn(worker) }
		if random.IntN(2) == 0 {
			op.Name, down, up = "freeze a worker", worker.Pause, worker.Resume
		}
		if err := worker.interrupt(down, func() { rest(8 * time.Second) }, up); err != nil {
			return err
		}
		report(history.DoneNow(op))
	}
}

// interrupt takes the worker down, and brings it up again after meanwhile has returned.
func (w *worker) interrupt(down func() error, meanwhile func(), up func() error) error {
	w.busy.Lock()
	defer w.busy.Unlock()
	if err := down(); err != nil {
		return errors.Join(err, w.Crash())
	}
	meanwhile()
	return up()
}

// deploy rolls out one version of the booking's code after another, a worker at a time. Each begins as a canary that
// is taken back, and is then rolled out, back and out again. In the end all workers have the newest version.
func (c *crew) deploy(ctx context.Context, random *rand.Rand, until time.Time, note func(...history.Op)) error {
	going := func() bool { return ctx.Err() == nil && time.Now().Before(until) }
	for version := uint32(1); going(); version++ {
		canary := []*worker{c.workers[random.IntN(len(c.workers))]}
		for _, stage := range []struct {
			workers []*worker
			version uint32
		}{{canary, version}, {canary, version - 1}, {c.workers, version}, {c.workers, version - 1}, {c.workers, version}} {
			for _, worker := range stage.workers {
				if going() {
					wait.For(ctx, time.Duration(random.Int64N(int64(3*time.Second))))
				} else if stage.version < version || worker.version == version {
					continue
				}
				op := history.Op{Kind: history.Deploy, Name: worker.Name, Number: uint64(stage.version), Call: history.Now()}
				stop := worker.Terminate
				if random.IntN(2) == 0 {
					stop = worker.Kill
				}
				if err := worker.interrupt(stop, func() { worker.version = stage.version }, func() error { return c.spawn(worker) }); err != nil {
					return err
				}
				note(history.DoneNow(op))
			}
		}
	}
	return nil
}

// close returns all that the workers wrote down. Its error tells of workers that had ended by themselves.
func (c *crew) close() (ops []history.Op, err error) {
	for _, worker := range c.workers {
		err = errors.Join(err, worker.Crash())
		_ = worker.Kill() // it may be down already
	}
	if c.gateway != nil {
		err = errors.Join(err, c.gateway.Close())
	}
	records, _ := filepath.Glob(filepath.Join(c.dir, "*.steps")) // the pattern is well-formed
	for _, path := range records {
		lines, unreadable := os.ReadFile(path)
		steps, malformed := history.Read(lines)
		ops, err = append(ops, steps...), errors.Join(err, unreadable, malformed)
	}
	return ops, err
}
