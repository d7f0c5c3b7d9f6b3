// Package keelsontest tests workflows against a real Keelson node in the test's own process. The
// node's disk is in memory, and its clock skips ahead, so a month's wait takes a few milliseconds.
//
//	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
//	Booking.Handle(env.Worker, service.book)
//	receipt, err := Booking.Execute(t.Context(), env.Client, "b1", order)
package keelsontest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/wire/trust"
)

// Options make a test harsher, or let it look on.
type Options struct {
	// CrashAtEveryStep has the worker lose each run twice at each step: after the step's code has
	// run but before it is recorded, and again just after. So each Commit and Call is executed at
	// least twice, and the workflow is replayed at every point in its history.
	//
	// Beyond the replays that every Env makes, it finds calls that are not safe to repeat.
	// It is off because a test that counts calls would then count more. Turn it on in at least one test of each workflow.
	// See journal/design/defaults-from-reading.md.
	CrashAtEveryStep bool
	// RunRetention is how long a run is kept after its end, and a signal before its run's start. By default it is a day, as in a
	// new cluster. Raise it if yours has, or to look at a run long after its end.
	RunRetention time.Duration
	// Worker's Logger is by default the test's output, and its StopTimeout a second, so that a call which hangs does not hold up the test's end.
	Worker keelson.WorkerOptions
}

// Env is a node, a client and a worker, which all stop when the test ends.
//
// A run is replayed from its history after each of its first 100 steps, or for parallel steps after their join. So code that would go wrong
// after a worker's restart, as by using a variable that a step's code has set, goes wrong in the test. No step is repeated for that.
//
// The clock runs at its usual pace, and skips only while the test is blocked in Sleep, in an update's Ask, or in a
// workflow's Execute or Await. It then jumps to the next timer whenever all runs are waiting. So no
// timer gets ahead of a signal that the test has yet to send. Jobs' leases, limits' rates and bulk actions always count real time.
//
// Execute, Await and Ask fail, where a real cluster would let them wait for a fix, if any run panics,
// fills or stops matching its history, or has failed at one step a thousand times. They also fail, and say
// what the run waits for, once nothing has moved for ten seconds and no timer is set. A run that waits for its
// version, as after a rollback, fails only a wait for that very run.
type Env struct {
	// Client is connected to the node.
	Client *keelson.Client
	// Worker starts at the first Sleep, Execute, Await or Ask, so give it its workflows before that.
	Worker *keelson.Worker

	t             testing.TB
	node          *node.Node
	clock         clock
	work          sync.WaitGroup
	workerOptions keelson.WorkerOptions

	mu sync.Mutex
	// stopWorker is nil until Worker has started.
	stopWorker context.CancelFunc
	// handled has each workflow that any worker handles.
	handled map[string]handler
}

type handler struct {
	// queue starts the workflow, unless it is "".
	queue   string
	version uint32
}

// New starts an Env with no data.
func New(t testing.TB, options ...Options) *Env {
	t.Helper()
	var opts Options
	if len(options) > 0 {
		opts = options[len(options)-1]
	}
	env := &Env{t: t, handled: map[string]handler{}}
	addr, err := env.startNode(opts.RunRetention)
	if err != nil {
		t.Fatalf("keelsontest: start a node: %v", err)
	}
	harness := &worker.Harness{Handling: env.handling, BeforeAwait: env.skipToEnd, BeforeAnswer: env.skipToAnswer, CrashAtEveryStep: opts.CrashAtEveryStep}
	ctx := worker.WithHarness(t.Context(), harness)
	env.Client, err = keelson.Connect(ctx, keelson.Options{Addr: addr, Namespace: api.DefaultNamespace})
	if err != nil {
		t.Fatalf("keelsontest: connect: %v", err)
	}
	t.Cleanup(func() {
		env.work.Wait()
		env.Client.Close()
	})
	if opts.Worker.Logger == nil {
		opts.Worker.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	if opts.Worker.StopTimeout == 0 {
		opts.Worker.StopTimeout = time.Second
	}
	env.workerOptions = opts.Worker
	env.Worker = keelson.NewWorker(env.Client, opts.Worker)
	return env
}

func (e *Env) startNode(runRetention time.Duration) (addr string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n, err := node.Start(node.Config{Dir: "keelson", Listener: listener, FS: vfs.NewMem(), Now: e.clock.now})
	if err != nil {
		return "", err
	}
	e.node = n
	e.t.Cleanup(func() { n.Close() })
	if _, err := n.Init(e.t.Context(), &api.Init{Addrs: []string{n.Addr()}}); err != nil {
		return "", err
	}
	if runRetention != 0 {
		_, err = apiconnect.NewClusterClient(trust.Client{}.At(n.Addr())).Configure(e.t.Context(),
			&api.Configure{RunRetentionMs: new(api.Millis(runRetention))})
	}
	return n.Addr(), err
}

func (e *Env) handling(workflow, queue string, version uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handled[workflow] = handler{queue, version}
}

func (e *Env) startWorker() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.handled) == 0 || e.stopWorker != nil {
		return
	}
	ctx, stop := context.WithCancel(e.t.Context())
	e.stopWorker = stop
	worker := e.Worker
	e.work.Go(func() {
		if err := worker.Run(ctx); err != nil {
			e.t.Errorf("keelsontest: the worker stopped: %v", err)
		}
	})
}

// Deploy stops Worker, and replaces it with one that has no workflows yet, which it returns. Give that the new code, to
// test a change under live runs.
func (e *Env) Deploy() *keelson.Worker {
	e.t.Helper()
	e.mu.Lock()
	if e.stopWorker != nil {
		e.stopWorker()
	}
	e.stopWorker = nil
	clear(e.handled)
	e.Worker = keelson.NewWorker(e.Client, e.workerOptions)
	e.mu.Unlock()
	e.work.Wait()

	// The new worker would take the blocked runs by itself, but a wait might see their old errors first, and fail.
	for run, err := range e.Client.Runs(e.t.Context(), keelson.RunFilter{Failing: true}) {
		if err == nil && isBlocked(run) {
			err = e.Client.ResumeRun(e.t.Context(), run.ID)
		}
		if err != nil {
			e.t.Fatalf("keelsontest: deploy: %v", err)
		}
	}
	return e.Worker
}

// Now is the node's time.
func (e *Env) Now() time.Time { return e.clock.now() }

// Sleep lets d pass on the node's clock, firing the timers on the way in order. It returns when all
// runs are waiting or have ended, so Sleep(0) lets them get as far as they can.
func (e *Env) Sleep(d time.Duration) {
	e.t.Helper()
	for _, pass := range []time.Duration{0, d} { // timers that are about to be set count from now
		if err := e.skip(e.t.Context(), e.Now().Add(pass), "", func(reading) bool { return false }); err != nil {
			e.t.Fatal(err)
		}
	}
}

func (e *Env) skipToEnd(ctx context.Context, runID, uid string) error {
	return e.skip(ctx, time.Time{}, runID, func(seen reading) bool {
		run := seen.find(runID)
		return run != nil && (!run.EndedAt.IsZero() || replaces(run, uid))
	})
}

func (e *Env) skipToAnswer(ctx context.Context, runID string, over func() bool) error {
	return e.skip(ctx, time.Time{}, runID, func(reading) bool { return over() })
}
