// Package remote runs the Go worker for a process that has only the workflows' code. docs/thin-protocol.md has the protocol.
//
// Each branch of a run has a goroutine here that stands in for its code, and takes the steps which that asks for.
// worker.go has one worker's life, and pulse.go what ties its leases to the process. branch.go relays steps through a port, and
// attempt.go their code. memory.go keeps the runs within the node's budget, roster.go hands them back when the node stops,
// and outlived.go those that the process has lost with another node.
package remote

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/wire/transport"
)

// Link is the connection to the process.
type Link struct {
	Namespace string
	Memory    *lobby.Guest
	Roster    *Roster
	// Dial opens a main link that has the process's rights and no more, and that counts toward the same budget.
	Dial func(context.Context) (*transport.Conn, error)
	// Send waits for room in the line for the socket, or for the link's end.
	Send func(tag uint64, message *api.ToWorker)
	// Silence is for how long no byte has been read.
	Silence func() time.Duration
	// Unread tells whether that is the node's doing, which has no memory yet for the next frame.
	Unread func() bool
	HangUp func()
}

// Frame is one from the process.
type Frame struct {
	*api.FromWorker
	Tag uint64
	// Refusal says why the frame has not been decoded, if it has not.
	Refusal *api.Error
	// Free gives its memory back.
	Free func()
}

// Worker is one remote worker. It ends with its link, as if the process had died: it tells the cluster nothing more,
// and its leases run out. The process may still be running code, and a run that has killed it must count as a suspect.
type Worker struct {
	link   Link
	driver *driver.Driver
	// closed ends with the link. dead follows once the driver can send no more.
	closed context.Context
	dead   chan struct{}
	// stopping and hurried end as the process asks. The first also ends when the node stops, and overdue then follows.
	stopping, hurried context.Context
	stop, hurry       context.CancelFunc
	overdue           chan struct{}
	// askedToStop says that the process begins no more code.
	askedToStop atomic.Bool
	// outlived has the holds of runs that the process has lost with an earlier link.
	outlived chan *api.Hold
	pulse
	room

	mu      sync.Mutex
	ports   map[uint64]*port
	lastTag uint64
}

// New makes a worker for a link that lasts as long as ctx.
func New(ctx context.Context, link Link) *Worker {
	w := &Worker{link: link, closed: ctx, dead: make(chan struct{}), overdue: make(chan struct{}), ports: map[uint64]*port{}}
	w.stopping, w.stop = context.WithCancel(context.Background())
	w.hurried, w.hurry = context.WithCancel(context.Background())
	w.outlived = make(chan *api.Hold, maxOutlived)
	w.jam.Store(new(make(chan struct{})))
	return w
}

// Run works until the link ends, or until it has told the process why it has stopped.
func (w *Worker) Run(hello *api.RemoteHello) {
	leave := w.link.Roster.enter(w)
	if leave == nil {
		w.link.HangUp()
		return
	}
	defer leave()
	err := w.run(hello)
	refusal := driver.Refusal(err)
	dismissed := w.link.Roster.dismissed.Err() != nil
	if dismissed || errors.Is(err, driver.ErrClosed) || err != nil && (refusal == nil || refusal.Code == api.Code_CODE_UNAVAILABLE) {
		w.link.HangUp() // Another node may do better.
		return
	}
	w.link.Send(0, &api.ToWorker{Kind: &api.ToWorker_Stopped{Stopped: cmp.Or(refusal, new(api.Error))}})
}

func (w *Worker) run(hello *api.RemoteHello) (err error) {
	config, refusal := w.configure(hello)
	if refusal != nil {
		return refusal
	}
	var dials atomic.Int64
	redialed := make(chan struct{}, 1)
	w.driver, err = driver.Connect(w.closed, driver.Options{
		Addrs: []string{"this node"}, OneConnection: true, DoubtClock: true,
		Dial: func(ctx context.Context, _ string) (*transport.Conn, error) {
			if dials.Add(1) > 1 {
				select {
				case redialed <- struct{}{}:
				default:
				}
			}
			return w.link.Dial(ctx)
		},
	})
	if err != nil {
		return err
	}
	if !w.link.Memory.Settle(ownBytes(hello, w.driver.Layout())) {
		_ = w.driver.Close() // It cannot fail.
		config.Logger.Warn("keelson: the node has no memory for another worker")
		select { // The process would come back at once.
		case <-time.After(quietTime):
		case <-w.closed.Done():
		}
		return driver.ErrClosed
	}
	life, end := context.WithCancel(w.closed)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer end()
	watching.Go(func() {
		defer contain.Panic(w.link.HangUp)
		w.watchReach(life, redialed)
	})
	watching.Go(func() {
		w.watchSilence(life)
		_ = w.driver.Close() // It cannot fail.
		close(w.dead)
		w.stop()
	})
	watching.Go(func() {
		defer contain.Panic(w.link.HangUp)
		w.handBackOutlived(life)
	})
	watching.Go(func() {
		defer contain.Panic(w.link.HangUp)
		w.echoPings(life)
	})
	config.Driver = w.driver
	return worker.Run(w.stopping, config)
}

func (w *Worker) configure(hello *api.RemoteHello) (worker.Config, *api.Error) {
	if n := len(hello.GetSources()); n == 0 || n > api.MaxOperations || hello.MaxRuns == 0 || hello.MaxCalls == 0 {
		return worker.Config{}, api.Errorf(api.Code_CODE_INVALID,
			"a worker must begin with a hello that has from 1 to %d workflows, and room for a run and a call", api.MaxOperations)
	}
	config := worker.Config{
		Namespace: w.link.Namespace, Name: hello.Name, Sources: hello.Sources, Handlers: map[string]worker.Handler{},
		MaxRuns: int(hello.MaxRuns), MaxCalls: int(hello.MaxCalls), StopTimeout: durationOf(hello.StopTimeoutMs),
		Logger: slog.New(slog.NewJSONHandler(logWriter{w}, nil)), Remote: w, EncodeFailure: timedOut,
	}
	for _, source := range hello.Sources {
		config.Handlers[source.Workflow] = func(main *worker.Branch, input []byte) *api.Finish {
			version, passedOn, givenNames := main.InputOrigin()
			return w.play(main, nil, &api.RemoteBranch{
				RunId: main.RunID(), Workflow: source.Workflow, Input: input, Hold: main.Hold(),
				InputVersion: version, PassedOn: passedOn, GivenNames: givenNames,
			})
		}
	}
	if hello.Observe {
		config.Observe = w.observe
	}
	return config, nil
}

// timedOut records the one error that the worker makes itself, which is for code that it has abandoned.
func timedOut(err error) *api.Failure {
	failure := worker.NewFailure(api.Failure_KIND_APPLICATION, err.Error())
	failure.Causes = []*api.Cause{{Code: "keelson.deadline_exceeded"}}
	return failure
}

func durationOf(ms int64) time.Duration {
	return time.Duration(min(max(ms, 0), api.MaxDuration.Milliseconds())) * time.Millisecond
}

// Deliver takes each frame after the hello. It waits while the frame's branch is behind.
func (w *Worker) Deliver(frame Frame) {
	w.mu.Lock()
	p := w.ports[frame.Tag]
	w.mu.Unlock()
	if p != nil {
		p.deliver(frame)
		return
	}
	defer frame.Free()
	if ping := frame.GetPing(); ping != nil {
		w.notePing(ping)
	} else if hold := frame.GetOutlived(); hold != nil {
		w.noteOutlived(hold)
	} else if stop := frame.GetStop(); stop != nil {
		w.askedToStop.Store(true)
		if w.stop(); stop.Hurry {
			w.hurry()
		}
	} // Any other has crossed its branch's eviction.
}

var observedPhases = map[worker.Phase]api.RemoteObservation_Phase{
	worker.Acknowledged: api.RemoteObservation_PHASE_ACKNOWLEDGED,
	worker.Found:        api.RemoteObservation_PHASE_FOUND,
	worker.Waiting:      api.RemoteObservation_PHASE_WAITING,
}

func (w *Worker) observe(o worker.Observation) {
	if phase, ok := observedPhases[o.Phase]; ok {
		w.link.Send(0, &api.ToWorker{Kind: &api.ToWorker_Observation{Observation: &api.RemoteObservation{
			Phase: phase, Workflow: o.Run.Workflow, RunId: o.Run.Hold.RunId, Kind: o.Kind, Name: o.Name, Failure: o.Event.GetFailure(),
		}}})
	}
}

// logWriter sends the worker's log to the process, whose owner it is meant for.
type logWriter struct{ *Worker }

func (w logWriter) Write(line []byte) (int, error) {
	w.link.Send(0, &api.ToWorker{Kind: &api.ToWorker_Log{Log: strings.TrimSpace(string(line))}})
	return len(line), nil
}
