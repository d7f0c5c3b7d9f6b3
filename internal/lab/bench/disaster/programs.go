package disaster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// programs are the worker and the senders of one cluster, and what they have seen.
type programs struct {
	*drill
	client *keelson.Client
	// life ends with stopWorking.
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	seen    *timeline.Timeline
	stepped time.Time
	failed  error
}

func (d *drill) startPrograms(ctx context.Context, c *cluster.Cluster) (_ *programs, err error) {
	p := &programs{drill: d, seen: timeline.New(d.schedule)}
	if p.client, err = keelson.Connect(ctx, keelson.Options{Addr: strings.Join(c.Addrs(), ",")}); err != nil {
		return nil, err
	}
	p.seen.Start = d.start
	p.life, p.end = context.WithCancel(ctx)
	worker := keelson.NewWorker(p.client, keelson.WorkerOptions{Observe: p.observeStep, Logger: slog.New(slog.DiscardHandler)})
	part.NewService(d.schedule.Workload, d.gateway).Register(worker)
	p.running.Go(func() { p.succeeded(worker.Run(p.life)) })
	return p, nil
}

func (p *programs) placeBookings(ctx context.Context) error {
	s := p.schedule
	err := parallel.Count(s.Trucks, s.Trucks, func(truck int) error {
		return tidewell.Capacity.Create(ctx, p.client, tidewell.Truck(workload.TruckName(truck)), s.TruckPallets)
	})
	if err != nil {
		return fmt.Errorf("set up the trucks: %w", err)
	}
	p.running.Go(func() {
		for i := 0; i < s.Len() && p.reaches(s.Arrival(i)); i++ {
			p.running.Go(func() { p.book(i) })
		}
	})
	return nil
}

func (p *programs) reaches(t time.Duration) bool {
	wait.For(p.life, t-time.Since(p.start))
	return p.life.Err() == nil
}

func (p *programs) book(booking int) {
	b, order := p.schedule.Booking(booking), part.OrderOf(p.schedule, p.start, booking)
	note := func(kind timeline.Kind) {
		p.note(timeline.Observation{Kind: kind, Number: uint32(booking), Micros: time.Now().UnixMicro()})
	}
	note(timeline.Sent)
	if _, err := tidewell.Place(p.life, p.client, order); !p.succeeded(err) {
		return
	}
	note(timeline.Pushed)
	if b.Signaled && p.reaches(b.SignalAt) &&
		p.succeeded(part.IgnoreLate(tidewell.Accept(p.life, p.client, tidewell.RunID(order.Trucks[0], order.ID), part.Carrier))) {
		note(timeline.Signaled)
	}
}

func (p *programs) observeStep(e keelson.StepEvent) {
	if o, matters, err := part.ObserveStep(e); p.succeeded(err) && matters {
		p.note(o)
	}
}

func (p *programs) note(o timeline.Observation) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, err := p.seen.Add(o)
	if p.failed = cmp.Or(p.failed, err); o.Kind == timeline.Acked && p.stepped.IsZero() {
		p.stepped = time.Now()
	}
}

// succeeded keeps the first failure, but none that the programs' end has caused.
func (p *programs) succeeded(err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() == nil {
		p.failed = cmp.Or(p.failed, err)
	}
	return err == nil
}

func (p *programs) failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failed
}

func (p *programs) firstStep() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stepped
}

func (p *programs) stopWorking() {
	p.end()
	p.running.Wait()
}

// stop does not wait for the cluster to hear of it.
func (p *programs) stop() {
	p.end()
	_ = p.client.Close()
	p.running.Wait()
}
