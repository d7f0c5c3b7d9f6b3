package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// maxFindings is about how many of the parts' findings are kept.
const maxFindings = 1000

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
	s, err := c.assign(ctx, conn, out, hello)
	if err != nil {
		return err
	}
	var report part.Report
	heardUpTo := time.Now().UnixMicro()
	for report.Stage != part.Finished {
		cpuBefore := report.CPU
		// Gob leaves out zeros, so whatever it decodes into must start clean.
		clear(report.Observations)
		report = part.Report{Observations: report.Observations[:0]}
		if err := in.Decode(&report); err != nil && hello.Role == part.Generator {
			return fmt.Errorf("the generator has gone: %w", errors.Join(err, c.crash()))
		} else if err != nil {
			c.noteDeath(s, time.UnixMicro(heardUpTo))
			return nil
		}
		if reading := report.Clock; reading.Asked != 0 {
			reading.Answered = time.Now().UnixMicro()
			c.run.clocks.Add(hello.Name, reading)
		}
		for _, o := range report.Observations {
			heardUpTo = max(heardUpTo, o.Micros)
		}
		if err := c.takeReport(s, &report, report.CPU-cpuBefore); err != nil {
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

// noteDeath tells the audit what a worker that has gone may have observed without reporting it.
func (c *crew) noteDeath(s *seat, heardUpTo time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.role == part.Worker {
		c.observed.Deaths = append(c.observed.Deaths, audit.Death{HeardUpTo: heardUpTo, Noticed: time.Now()})
	}
}

// assign gives a part its seat and its Assignment. A worker has to wait for the gateway's address.
func (c *crew) assign(ctx context.Context, conn net.Conn, orders part.Encoder, hello part.Hello) (*seat, error) {
	if err := c.await(ctx, func() bool { return hello.Role != part.Worker || c.gatewayAddr != "" }); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	w, s := c.run.Workload, c.seats[hello.Name]
	l := c.localNamed(hello.Name)
	if err := c.announce(l, hello); err != nil {
		return nil, err
	}
	if s == nil {
		s = &seat{role: hello.Role, number: c.workerCount}
		if l != nil { // Its node, like its zone, must not depend on who came first.
			s.number = slices.Index(c.workers, l)
		}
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
		assignment.Addrs, assignment.Sparing = []string{c.addrsFor(s.number)}, isSafe(l, w)
	default:
		assignment.Homes, assignment.Partitions = c.run.homes, len(c.run.source.Driver.Layout().DataPartitions())
		for i := range part.GeneratorClients {
			assignment.Addrs = append(assignment.Addrs, c.addrsFor(w.Workers+i))
		}
	}
	if l == nil {
		c.run.clocks.Expect(hello.Name)
		if s.conn != nil { // A machine that loses its power closes nothing, and the audit must hear of that death.
			_ = s.conn.SetReadDeadline(time.Now())
		}
	}
	s.conn, s.orders, s.stage = conn, orders, part.Preparing
	s.lives++
	// A part that cannot be written to is noticed by its reader.
	_ = s.orders.Encode(assignment)
	if start := c.observed.Timeline.Start; !start.IsZero() {
		_ = s.orders.Encode(part.Order{Start: start})
	}
	return s, nil
}

// isSafe tells whether a worker will live to send all that it observes. One that runs elsewhere may be killed by anyone,
// while the death of a local one without a fault ends the run.
func isSafe(worker *local, w *workload.Workload) bool {
	return worker != nil && !slices.ContainsFunc(w.Faults, workload.Fault.OnWorkers)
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

func (c *crew) takeReport(s *seat, report *part.Report, cpu time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if report.Error != "" {
		return errors.New(report.Error)
	}
	s.stage = report.Stage
	s.cpu += cpu
	c.observed.Readings = append(c.observed.Readings, report.Readings...)
	if len(c.observed.Findings) < maxFindings {
		c.observed.Findings = append(c.observed.Findings, report.Findings...)
	}
	steps := c.counts.steps + c.counts.jobs
	for _, o := range report.Observations {
		o.Worker = uint16(s.number)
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

func (c *crew) count(o timeline.Observation) {
	if o.Kind == timeline.JobAcked {
		c.counts.jobs++
	}
	sleeper := int(o.Number) < c.run.Workload.Sleeping.Count
	if o.Kind == timeline.Waiting && sleeper {
		c.counts.asleep++
	}
	if o.Kind != timeline.Acked && o.Kind != timeline.Found || int(o.Number) < c.run.Workload.Clones() && o.Step < timeline.Wait {
		return
	}
	c.counts.steps++
	switch {
	case o.Step == timeline.Take:
		c.counts.taken++
	case o.Step == timeline.Charge, o.Failed && o.Step != timeline.Wait:
		c.counts.ended++
	}
	if o.Step == timeline.Reserve && !sleeper {
		c.reserving.Add(time.UnixMicro(o.Micros).Sub(c.observed.Timeline.Start) - c.run.schedule.Arrival(int(o.Number)))
	}
}
