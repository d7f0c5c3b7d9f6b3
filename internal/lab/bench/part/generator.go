package part

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	// GeneratorClients is one for each kind of traffic.
	GeneratorClients = 4
	// Carrier accepts every booking that gets a signal.
	Carrier = "swift"
	// setUpWidth is how many requests that are not paced are under way at once.
	setUpWidth = 512
)

// generator plays the shippers, the carriers and all other clients. Its requests have no deadline:
// the SDK retries each until it is answered, and the benchmark decides when that has taken too long.
type generator struct {
	*link
	*workload.Schedule
	shippers, carriers, readers, bystanders *keelson.Client
	signals                                 []signal // in order
}

// RunGenerator sends the load of the benchmark at an address.
func RunGenerator(ctx context.Context, bench string) error {
	return serve(ctx, bench, Hello{Role: Generator, Name: string(Generator)}, func(ctx context.Context, l *link) error {
		clients, err := l.connect(ctx)
		if err != nil {
			return err
		}
		g := &generator{
			link: l, Schedule: l.Workload.Schedule(),
			shippers: clients[0], carriers: clients[1], readers: clients[2], bystanders: clients[3],
		}
		if err := g.prepare(ctx); err != nil {
			return err
		}
		l.reach(Ready)
		if err := await(ctx, l.started); err != nil {
			return err
		}
		return g.run(ctx)
	})
}

func (g *generator) prepare(ctx context.Context) error {
	for i := range g.Len() {
		if b := g.Booking(i); b.Signaled {
			g.signals = append(g.signals, newSignal(b.SignalAt, i))
		}
	}
	slices.Sort(g.signals)
	if g.Clones() > 0 { // The fill has made the trucks and the sleepers.
		return g.pushLeasedJobs(ctx)
	}
	err := parallel.Count(g.Trucks, setUpWidth, func(truck int) error {
		return tidewell.Capacity.Create(ctx, g.shippers, tidewell.Truck(workload.TruckName(truck)), g.TruckPallets)
	})
	if err != nil {
		return fmt.Errorf("set up the trucks: %w", err)
	}
	if err := g.placeSleepers(ctx); err != nil {
		return err
	}
	return g.pushLeasedJobs(ctx)
}

func (g *generator) run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var load, background sync.WaitGroup
	defer background.Wait()
	defer stop()

	readers := make([]reader, g.StreamReaders)
	for i := range readers {
		readers[i].reading.Shipper = g.Followed(i)
		background.Go(func() { g.follow(ctx, &readers[i]) })
	}
	background.Go(func() { g.leaseJobs(ctx) })
	load.Go(func() { g.readStale(ctx) })
	load.Go(func() { g.pushAll(ctx) })
	load.Go(func() { g.signalAll(ctx) })
	background.Go(func() {
		load.Wait()
		g.reach(Idle)
	})

	if err := await(ctx, g.finished); err != nil {
		return err
	}
	return parallel.Count(len(readers), setUpWidth, func(i int) error { return g.reportReading(ctx, &readers[i]) })
}

// OrderOf is what a booking's shipper asks for.
func OrderOf(s *workload.Schedule, start time.Time, booking int) tidewell.Order {
	b := s.Booking(booking)
	order := tidewell.Order{
		ID: s.BookingName(booking), Shipper: workload.ShipperName(b.Shipper),
		Pallets: b.Pallets, Deadline: start.Add(b.Deadline), Manifest: s.Cargo(booking),
	}
	for _, truck := range b.Trucks() {
		order.Trucks = append(order.Trucks, workload.TruckName(truck))
	}
	return order
}

// homeOf is the partition of a booking's job and run.
func (g *generator) homeOf(booking int) uint32 {
	b := g.Booking(booking)
	return g.Homes[b.Trucks()[0]]
}

func (g *generator) pushAll(ctx context.Context) {
	first := g.Sleeping.Count
	pace(ctx, g.start, g.Partitions, traffic{
		count:     g.Len() - first,
		tick:      pushTick,
		due:       func(i int) time.Duration { return g.Arrival(first + i) },
		partition: func(i int) uint32 { return g.homeOf(first + i) },
		send:      func(ctx context.Context, i int) { g.push(ctx, first+i) },
	})
}

func (g *generator) push(ctx context.Context, booking int) {
	order := OrderOf(g.Schedule, g.start, booking)
	g.observe(timeline.Sent, booking)
	job, err := tidewell.Place(ctx, g.shippers, order)
	if !g.answered(ctx, err, "the push", booking) {
		return
	}
	g.observe(timeline.Pushed, booking)
	if g.Booking(booking).RepeatPush {
		again, err := tidewell.Place(ctx, g.shippers, order)
		if g.answered(ctx, err, "the repeated push", booking) && again != job {
			g.reportWrong("booking %d became the job %s, and when repeated also %s", booking, job, again)
		}
	}
}

// signal is one that is to be sent: its time in the high 32 bits, and its booking in the low. So millions
// of them take little memory, and sort by time.
type signal uint64

// signalGrain is the unit of a signal's time.
const signalGrain = 10 * time.Microsecond

func newSignal(at time.Duration, booking int) signal {
	return signal(at/signalGrain)<<32 | signal(booking)
}

// due is rounded up, so that no signal is early.
func (s signal) due() time.Duration { return time.Duration(s>>32+1) * signalGrain }

func (s signal) booking() int { return int(uint32(s)) }

func (g *generator) signalAll(ctx context.Context) {
	pace(ctx, g.start, g.Partitions, traffic{
		count:     len(g.signals),
		tick:      otherTick,
		due:       func(i int) time.Duration { return g.signals[i].due() },
		partition: func(i int) uint32 { return g.homeOf(g.signals[i].booking()) },
		send:      func(ctx context.Context, i int) { g.signal(ctx, g.signals[i].booking()) },
	})
}

func (g *generator) signal(ctx context.Context, booking int) {
	b := g.Booking(booking)
	run := tidewell.RunID(workload.TruckName(b.Trucks()[0]), g.BookingName(booking))
	if !g.answered(ctx, IgnoreLate(tidewell.Accept(ctx, g.carriers, run, Carrier)), "the signal", booking) {
		return
	}
	g.observe(timeline.Signaled, booking)
	if b.RepeatSignal {
		accepted, err := tidewell.Accepted.Send(ctx, g.carriers, run, Carrier, keelson.SignalOptions{Key: Carrier, BeforeStart: true})
		if g.answered(ctx, IgnoreLate(err), "the repeated signal", booking) && accepted {
			g.reportWrong("booking %d accepted the same signal twice", booking)
		}
	}
}

// IgnoreLate drops the error of a signal whose booking has ended. Carriers do not know when that is, and the
// audit judges by the time of the answer whether the signal should have won.
func IgnoreLate(err error) error {
	if errors.Is(err, keelson.ErrRunEnded) {
		return nil
	}
	return err
}

// answered tells whether a request succeeded. While ctx lives, none of the generator's may fail.
func (g *generator) answered(ctx context.Context, err error, request string, number int) bool {
	if err != nil && ctx.Err() == nil {
		g.reportWrong("%s of %d failed: %v", request, number, err)
	}
	return err == nil
}
