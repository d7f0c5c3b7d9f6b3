package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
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
	lives  int
	stage  part.Stage
	cpu    time.Duration
}

// counts are for watching a run. The figures come from the timeline.
type counts struct {
	steps, taken, ended, jobs int
	lastStep                  time.Time
}

type local struct {
	*process.Process
	program string // if not tidewell
	args    []string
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

// hire returns a crew to dismiss even if it fails.
func (r *run) hire(ctx context.Context) (c *crew, err error) {
	listener, err := net.Listen("tcp", cmp.Or(r.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	c = &crew{run: r, listener: listener, seats: map[string]*seat{}, observed: audit.Observed{Timeline: timeline.New(r.schedule)}}
	go c.accept(ctx)
	if r.Listen != "" {
		r.say("Waiting at %s for a gateway, a generator and %d workers.", listener.Addr(), r.Workload.Workers)
		return c, nil
	}
	if c.gatewayPort, err = process.ReservePort(); err != nil {
		return c, err
	}
	newLocal := func(role part.Role, name string, args ...string) *local {
		p := &process.Process{Name: name, Log: filepath.Join(r.folder, name+".log")}
		if r.Secure {
			p.Env = append(os.Environ(), r.credentials.Environment()...)
		}
		return &local{Process: p, args: append([]string{string(role), "--bench", listener.Addr().String()}, args...)}
	}
	c.generator = newLocal(part.Generator, "generator")
	c.gateway = newLocal(part.Gateway, "gateway", "--listen", c.gatewayPort.Addr, "--ledger", r.ledger())
	for i := range r.Workload.Workers {
		name := "worker" + strconv.Itoa(i+1)
		worker := newLocal(part.Worker, name, "--name", name)
		if command := r.WorkerCommand; len(command) > 0 {
			worker.program, worker.args = command[0], slices.Concat(command[1:], worker.args[1:])
		}
		c.workers = append(c.workers, worker)
	}
	return c, parallel.Each(c.locals(), (*local).start)
}

func (c *crew) locals() []*local {
	if c.generator == nil {
		return nil
	}
	return append([]*local{c.generator, c.gateway}, c.workers...)
}

func (c *crew) dismiss() {
	_ = c.listener.Close()
	for _, l := range c.locals() {
		_ = l.Kill() // it may have finished
	}
	if c.gatewayPort != nil {
		c.gatewayPort.Release()
	}
}

func (c *crew) crash() (err error) {
	for _, l := range c.locals() {
		err = errors.Join(err, l.Crash())
	}
	return err
}

func (c *crew) accept(ctx context.Context) {
	for {
		conn, err := c.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			// A part ends when its connection does.
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			if err := c.serve(ctx, conn); err != nil {
				c.run.abort(err)
			}
		}()
	}
}

// serve hears one life of a part. Only the generator may not die, since it cannot resume.
func (c *crew) serve(ctx context.Context, conn net.Conn) error {
	in, out := part.Accept(conn)
	var hello part.Hello
	if in.Decode(&hello) != nil {
		return nil
	}
	s, err := c.seat(ctx, conn, out, hello)
	if err != nil {
		return err
	}
	var report part.Report
	for cpu := time.Duration(0); report.Stage != part.Finished; cpu = report.CPU {
		// Gob leaves out zeros, so whatever it decodes into must start clean.
		clear(report.Observations)
		report = part.Report{Observations: report.Observations[:0]}
		if err := in.Decode(&report); err != nil && hello.Role == part.Generator {
			return fmt.Errorf("the generator has gone: %w", errors.Join(err, c.crash()))
		} else if err != nil {
			return nil
		}
		if err := c.take(s, &report, report.CPU-cpu); err != nil {
			return fmt.Errorf("%s: %w", hello.Name, err)
		}
		if report.Profile != nil {
			if err := c.run.saveProfile(hello.Name, report.Profile); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *crew) seat(ctx context.Context, conn net.Conn, orders part.Encoder, hello part.Hello) (*seat, error) {
	if err := c.await(ctx, func() bool { return hello.Role != part.Worker || c.gatewayAddr != "" }); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	w, s := c.run.Workload, c.seats[hello.Name]
	if s == nil {
		s = &seat{role: hello.Role, number: c.workerCount}
		c.seats[hello.Name] = s
		if hello.Role == part.Worker {
			c.workerCount++
		}
	}
	assignment := part.Assignment{Workload: w, Namespace: c.run.source.Namespace, Gateway: c.gatewayAddr}
	switch hello.Role {
	case part.Gateway:
		c.gatewayAddr = net.JoinHostPort(conn.RemoteAddr().(*net.TCPAddr).IP.String(), strconv.Itoa(hello.Port))
	case part.Worker:
		if s.number >= w.Workers {
			return nil, fmt.Errorf("%s is one too many: the workload has %d workers", hello.Name, w.Workers)
		}
		assignment.Addrs = []string{c.addrsFor(s.number)}
	default:
		for i := range part.GeneratorClients {
			assignment.Addrs = append(assignment.Addrs, c.addrsFor(w.Workers+i))
		}
	}
	// A part that cannot be written to is noticed by its reader.
	s.orders, s.stage, s.lives = orders, part.Preparing, s.lives+1
	_ = s.orders.Encode(assignment)
	if start := c.observed.Timeline.Start; !start.IsZero() {
		_ = s.orders.Encode(part.Order{Start: start})
	}
	return s, nil
}

// addrsFor spreads the clients evenly over the nodes, with no regard for who leads.
func (c *crew) addrsFor(client int) string {
	var addrs []string
	for _, n := range c.run.source.Driver.Layout().Nodes {
		addrs = append(addrs, n.Addr)
	}
	first := client * len(addrs) / (c.run.Workload.Workers + part.GeneratorClients)
	return strings.Join(slices.Concat(addrs[first:], addrs[:first]), ",")
}

func (c *crew) take(s *seat, report *part.Report, cpu time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if report.Error != "" {
		return errors.New(report.Error)
	}
	s.stage, s.cpu = report.Stage, s.cpu+cpu
	c.observed.Readings = append(c.observed.Readings, report.Readings...)
	if len(c.observed.Findings) < maxFindings {
		c.observed.Findings = append(c.observed.Findings, report.Findings...)
	}
	steps := c.counts.steps + c.counts.jobs
	for _, o := range report.Observations {
		first, err := c.observed.Timeline.Add(o)
		if err != nil {
			return err
		}
		if first {
			c.count(o)
		}
	}
	if c.counts.steps+c.counts.jobs > steps {
		c.counts.lastStep = time.Now()
	}
	return nil
}

// maxFindings is about how many of the parts' findings are kept.
const maxFindings = 1000

func (c *crew) count(o timeline.Observation) {
	if o.Kind == timeline.JobAcked {
		c.counts.jobs++
	}
	if o.Kind != timeline.Acked && o.Kind != timeline.Found {
		return
	}
	c.counts.steps++
	switch {
	case o.Step == timeline.Take:
		c.counts.taken++
	case o.Step == timeline.Charge, o.Failed && o.Step != timeline.Wait:
		c.counts.ended++
	}
	if o.Step == timeline.Reserve {
		c.reserving.Add(time.UnixMicro(o.Micros).Sub(c.observed.Timeline.Start) - c.run.schedule.Arrival(int(o.Number)))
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

// awaitReady returns the gateway's address.
func (c *crew) awaitReady(ctx context.Context) (string, error) {
	err := c.await(ctx, func() bool {
		return len(c.seats) == c.run.Workload.Workers+2 && c.reached(part.Ready, part.Gateway, part.Worker, part.Generator)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gatewayAddr, err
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

// reached tells whether the parts with these roles have come to a stage. The caller holds mu.
func (c *crew) reached(stage part.Stage, roles ...part.Role) bool {
	for _, s := range c.seats {
		if s.stage < stage && slices.Contains(roles, s.role) {
			return false
		}
	}
	return true
}

func (c *crew) await(ctx context.Context, done func() bool) error {
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		crash := c.crash()
		c.mu.Lock()
		ok := done()
		c.mu.Unlock()
		if ok {
			return nil
		} else if crash != nil {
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
