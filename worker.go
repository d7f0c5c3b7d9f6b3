package keelson

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// WorkerOptions tune a Worker. The zero value suits most.
type WorkerOptions struct {
	// Name is shown with the runs that the worker holds. The default is host/pid.
	Name string
	// MaxRuns bounds the runs that the worker has in memory from each partition, apart from those in
	// a [Call]. The default is 2048. A run that waits for long is in no worker's memory, unless its history has 64 steps
	// or 256 KiB. A worker keeps up to a quarter as many of those, with 64 MiB of history in all, to spare them their replays.
	MaxRuns int
	// MaxCalls bounds the Calls in progress. Those of one step name get at most half, so a service
	// that hangs holds up no other. A call that finds no room waits. The default is 8192.
	MaxCalls int
	// StopTimeout is how long steps in progress may go on once the worker is told to stop. After that their contexts
	// end, and another worker begins them again. The default is 25 seconds, and a negative value is no time at all.
	StopTimeout time.Duration
	// Observe, if set, hears of every step, for metrics. It is called from many
	// goroutines, and the step's run waits for it.
	//
	// It is off because the metrics are yours to keep. Its cost was not measured. Set it to see your steps' times and
	// failures. No entry in the journal is about it, but journal/design/benchmark.md has a use of it.
	Observe func(StepEvent)
	// Logger hears of blocked runs, lost leases and steps that keep failing, and is behind
	// [Run.Logger]. The default is [slog.Default].
	Logger *slog.Logger
	// ReplayCodec is for [Worker.Replay] on a worker without a client. Any other uses [Options.Codec].
	ReplayCodec PayloadCodec
}

// Worker executes workflows in this process. Give it their code with [Workflow.Handle], then call
// Run. Any number of workers can serve the same workflows, and if one dies or freezes, the others
// take over its runs within five seconds, or behind a wave of timers that is due by then.
type Worker struct {
	client  *Client
	sealer  sealer
	config  worker.Config
	err     error // what was wrong with the options, which Run reports
	started atomic.Bool
}

// NewWorker makes a worker that uses the client's connection and namespace. One that is only for
// [Worker.Replay] needs no client.
func NewWorker(client *Client, options ...WorkerOptions) *Worker {
	opts, err := optionsOf(options)
	s := sealerOf(opts.ReplayCodec, true)
	if client != nil {
		s = client.sealer
	}
	host, _ := os.Hostname()
	return &Worker{client: client, sealer: s, err: err, config: worker.Config{
		Name:        cmp.Or(opts.Name, fmt.Sprintf("%s/%d", host, os.Getpid())),
		Handlers:    map[string]worker.Handler{},
		MaxRuns:     cmp.Or(opts.MaxRuns, 2048),
		MaxCalls:    cmp.Or(opts.MaxCalls, 8192),
		StopTimeout: stopTimeoutOf(opts.StopTimeout),
		Observe:     observer(s, opts.Observe),
		SealText:    s.sealText,
		Logger:      cmp.Or(opts.Logger, slog.Default()),
	}}
}

func (w *Worker) handle(workflow, queue string, version uint32, handler worker.Handler) {
	if w.started.Load() {
		panic(fmt.Sprintf("keelson: the workflow %q was given to a worker that has already run: call Handle first", workflow))
	}
	if w.config.Handlers[workflow] != nil {
		panic(fmt.Sprintf("keelson: the worker already handles a workflow named %q", workflow))
	}
	w.config.Handlers[workflow] = handler
	w.config.Sources = append(w.config.Sources, &api.Claim_Source{Workflow: workflow, Queue: queue, Version: version})
	if w.client != nil && w.client.harness != nil {
		w.client.harness.Handling(workflow, queue, version)
	}
}

// Run executes workflows until ctx ends, and rides out any failure of the cluster. It then begins no further step, gives
// those in progress [WorkerOptions.StopTimeout] to finish, hands its runs to other workers, and returns nil. It returns
// an error if the worker can never work, as with too low a right, or if its Client is closed or its token ends.
func (w *Worker) Run(ctx context.Context) error {
	w.started.Store(true)
	config := w.config
	switch {
	case w.err != nil:
		return w.err
	case w.client == nil:
		return errors.New("the worker has no client")
	case len(config.Handlers) == 0:
		return errors.New("the worker has no workflows: call Handle before Run")
	case config.MaxRuns < 0 || config.MaxCalls < 0:
		return fmt.Errorf("MaxRuns is %d and MaxCalls is %d, and neither may be negative", config.MaxRuns, config.MaxCalls)
	}
	config.Driver = w.client.driver
	config.Namespace = w.client.namespace
	config.EncodeFailure = encodeFailure
	config.Harness = w.client.harness
	config.Tracer = w.client.tracer
	return publicError(worker.Run(ctx, config))
}

// Replay checks that the worker's code still matches a history, which is how to test a change
// against live runs before deploying it. It starts no step's code, and needs no cluster.
func (w *Worker) Replay(history *History) error {
	if history.record == nil {
		return errors.New("the history is empty: get one from Client.RunHistory, or decode one from JSON")
	}
	return worker.Replay(w.config, history.record)
}
