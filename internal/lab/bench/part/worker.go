package part

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// RunWorker executes bookings for the benchmark at an address.
func RunWorker(ctx context.Context, bench, name string) error {
	return serve(ctx, bench, Hello{Role: Worker, Name: name}, func(ctx context.Context, l *link) error {
		clients, err := l.connect(ctx)
		if err != nil {
			return err
		}
		worker := keelson.NewWorker(clients[0], keelson.WorkerOptions{Name: name, Observe: l.observeStep})
		service := NewService(l.Workload, l.Gateway)
		service.Inspect = l.observeManifest
		service.Register(worker)

		ctx, stop := context.WithCancel(ctx)
		go func() {
			_ = await(ctx, l.finished)
			stop()
		}()
		l.reach(Ready)
		return worker.Run(ctx)
	})
}

// NewService is the booking as a workload wants it.
func NewService(w *workload.Workload, gatewayAddr string) *tidewell.Service {
	return &tidewell.Service{
		Gateway:    gateway.NewClientAmong(gatewayAddr, max(1, w.Workers)),
		GuardedAdd: w.Reserve == "add",
		Notices: func(o tidewell.Order) [][]byte {
			booking, _ := workload.ParseBooking(o.ID)
			return w.EventsOf(booking)
		},
	}
}

func (l *link) observeManifest(order tidewell.Order) {
	if o, err := ObserveManifest(order); err != nil {
		l.reportWrong("%v", err)
	} else {
		l.add(o)
	}
}

// ObserveManifest tells the audit which manifest a booking's code was given.
func ObserveManifest(order tidewell.Order) (timeline.Observation, error) {
	booking, ok := workload.ParseBooking(order.ID)
	if !ok {
		return timeline.Observation{}, fmt.Errorf("a worker was given the order %q, which is none of a booking's", order.ID)
	}
	return timeline.Observation{Kind: timeline.Inspected, Number: uint32(booking), Checksum: timeline.ManifestChecksum(order.Manifest)}, nil
}

func (l *link) observeStep(e keelson.StepEvent) {
	if o, matters, err := ObserveStep(e); err != nil {
		l.reportWrong("%v", err)
	} else if matters {
		l.add(o)
	}
}

// ObserveStep says what a worker's event means for the timeline, if anything.
func ObserveStep(e keelson.StepEvent) (_ timeline.Observation, matters bool, err error) {
	o, at := timeline.Observation{Failed: e.Err != nil}, e.LeaseChecked
	switch e.Phase {
	case keelson.StepStarting:
		o.Kind = timeline.Started
	case keelson.StepAcknowledged:
		o.Kind, at = timeline.Acked, time.Now()
	case keelson.StepFound:
		o.Kind, at = timeline.Found, time.Now()
	case keelson.StepWaiting:
		o.Kind, at = timeline.Waiting, time.Now()
	default:
		return o, false, nil
	}
	booking, ok := workload.ParseBooking(e.RunID)
	step := slices.Index(timeline.StepNames[:], e.Name)
	if e.Kind == keelson.StepWait {
		step = int(timeline.Wait)
	}
	if !ok || step < 0 {
		return o, false, fmt.Errorf("a worker took the step %q of the run %q, which is none of a booking's", e.Name, e.RunID)
	}
	o.Number, o.Step, o.Micros = uint32(booking), timeline.Step(step), at.UnixMicro()
	return o, true, nil
}
