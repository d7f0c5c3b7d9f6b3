package bench

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// pollEvery is how often a wait for the parts looks again.
const pollEvery = 10 * time.Millisecond

// crew is the benchmark's end of the connections to its parts, and all that they have reported.
// It treats a part that it has started like one on another machine, except that it can kill it.
type crew struct {
	run      *run
	listener net.Listener

	// The local parts, if any.
	generator, gateway *local
	workers            []*local
	gatewayPort        *process.Port

	mu          sync.Mutex
	seats       map[string]*seat // by name
	workerCount int
	gatewayAddr string
	observed    audit.Observed
	counts      counts
	reserving   figures.Histogram // since the last takeLatency
}

// seat is one part, through all of its lives.
type seat struct {
	role   part.Role
	number int // among the workers
	orders part.Encoder
	conn   net.Conn
	lives  int
	stage  part.Stage
	cpu    time.Duration
}

// counts are for watching a run. The figures come from the timeline.
type counts struct {
	steps, taken, ended, jobs int
	asleep                    int // sleepers that have reached their wait
	lastStep                  time.Time
}

// startCrew returns a crew to stop even if it fails.
func (r *run) startCrew(ctx context.Context) (*crew, error) {
	listener, err := net.Listen("tcp", cmp.Or(r.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	c := &crew{run: r, listener: listener, seats: map[string]*seat{}, observed: audit.Observed{Timeline: timeline.New(r.schedule)}}
	c.counts.taken = r.Workload.Clones()
	defer func() { go c.accept(ctx) }() // once the local parts are known
	if r.Listen != "" {
		r.say("Waiting at %s for a gateway, a generator and %d workers.", listener.Addr(), r.Workload.Workers)
		return c, nil
	}
	return c, c.startLocals()
}

func (c *crew) stop() {
	_ = c.listener.Close()
	for _, l := range c.locals() {
		_ = l.Kill() // it may have finished
	}
	if c.gatewayPort != nil {
		c.gatewayPort.Release()
	}
}

// progress also tells whether the generator has nothing more to send.
func (c *crew) progress() (_ counts, idle bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts, c.seats[string(part.Generator)].stage >= part.Idle
}

func (c *crew) takeLatency() figures.Latency {
	c.mu.Lock()
	defer c.mu.Unlock()
	latency := c.reserving.Latency()
	c.reserving = figures.Histogram{}
	return latency
}

func (c *crew) cost() (cost figures.Cost) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.seats {
		if s.role == part.Worker {
			cost.Workers += s.cpu
		} else {
			cost.Harness += s.cpu
		}
	}
	return cost
}

// workerNames are in the order of the workers' numbers.
func (c *crew) workerNames() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := make([]string, c.workerCount)
	for name, s := range c.seats {
		if s.role == part.Worker {
			names[s.number] = name
		}
	}
	return names
}

// awaitReady returns the gateway's address.
func (c *crew) awaitReady(ctx context.Context) (string, error) {
	err := c.await(ctx, func() bool {
		const others = 2 // the generator and the gateway
		return len(c.seats) == c.run.Workload.Workers+others && c.reached(part.Ready, part.Gateway, part.Worker, part.Generator)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gatewayAddr, err
}

// reached tells whether the parts with these roles have come to a stage. The caller holds mu.
func (c *crew) reached(stage part.Stage, roles ...part.Role) bool {
	for _, s := range c.seats {
		if s.stage < stage && slices.Contains(roles, s.role) {
			return false
		}
	}
	return true
}

// await polls done, with mu held, until it is true or a local part has crashed.
func (c *crew) await(ctx context.Context, done func() bool) error {
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		crash := c.crash()
		c.mu.Lock()
		ok := done()
		c.mu.Unlock()
		if ok {
			return nil
		}
		if crash != nil {
			return crash
		}
	}
	return context.Cause(ctx)
}

func (c *crew) start(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.observed.Timeline.Start = at
	c.send(part.Order{Start: at})
}

func (c *crew) order(order part.Order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.send(order)
}

func (c *crew) send(order part.Order) {
	for _, s := range c.seats {
		_ = s.orders.Encode(order) // it may have been killed
	}
}

// finish collects the last reports. The gateway goes on serving its ledger.
func (c *crew) finish(ctx context.Context) (audit.Observed, error) {
	c.order(part.Order{Finish: true})
	err := c.await(ctx, func() bool { return c.reached(part.Finished, part.Worker, part.Generator) })
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.observed, err
}
