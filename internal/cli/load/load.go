// Package load measures one kind of request through the public SDK, and checks every answer.
package load

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
)

const (
	// stampBytes begin each value, and say which caller made it, and in which of its requests.
	stampBytes = 16
	// noiseBytes is how much random data the rest of each value is cut from, so that none of it compresses.
	noiseBytes = 16 << 20
	// graceTime is how long the last requests, and then the audit, may take.
	graceTime = time.Minute
)

// Options describe one run.
type Options struct {
	// Addrs are shared out among the connections.
	Addrs       []string
	Connections int
	// Credentials has what a secured cluster needs.
	Credentials keelson.Options
	// Callers each have one request under way.
	Callers int
	// Rate is requests a second, whose latency counts from when each was due. With 0, each caller
	// sends its next request as soon as the last is answered.
	Rate             int
	Warmup, Duration time.Duration
	// Requests ends the run before Duration is over, unless it is 0.
	Requests   uint64
	ValueBytes int
	// Keys is how many keys Put and Swap spread over.
	Keys int
	// KeepBytes is how much Append keeps, of all its streams together. With 0 it keeps everything.
	KeepBytes uint64
}

// Report covers the requests that were answered after the warm-up. Latencies are in milliseconds.
type Report struct {
	Requests  uint64  `json:"requests"`
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
}

// Workload makes the requests of one run. Anything that it runs on the side ends with ctx.
type Workload func(ctx context.Context, run *Run) (request func(*Caller) error, audit func(*Caller) error)

// Run is one measurement, in a namespace of its own.
type Run struct {
	Options
	clients []*keelson.Client
	side    *errgroup.Group
	samples histogram
	elapsed time.Duration
}

// Caller makes one request after another, each about things that no other caller touches.
type Caller struct {
	ctx    context.Context
	client *keelson.Client
	id     int
	// done counts its requests, and so is the number of the next.
	done          uint64
	buffer, noise []byte
}

// value is that of request n. It is valid until the next call.
func (c *Caller) value(n uint64) []byte {
	binary.BigEndian.PutUint64(c.buffer, uint64(c.id))
	binary.BigEndian.PutUint64(c.buffer[8:], n)
	copy(c.buffer[stampBytes:], c.noise[xxhash.Sum64(c.buffer[:stampBytes])%noiseBytes:])
	return c.buffer
}

// Measure runs a workload, then audits and removes what it wrote. A run with a wrong answer has no report.
func Measure(ctx context.Context, workload Workload, opts Options) (Report, error) {
	if min(len(opts.Addrs), opts.Connections, opts.Callers, opts.Keys) < 1 || opts.Duration <= 0 || opts.Rate < 0 || opts.ValueBytes < stampBytes {
		return Report{}, fmt.Errorf("a run needs an address, a connection, a caller, a key, a duration, and values of at least %d bytes", stampBytes)
	}
	run, namespace := &Run{Options: opts}, "bench-"+strings.ToLower(rand.Text()[:8])
	for i := range opts.Connections {
		opts.Credentials.Addr, opts.Credentials.Namespace = opts.Addrs[i%len(opts.Addrs)], namespace
		client, err := keelson.Connect(ctx, opts.Credentials)
		if err != nil {
			return Report{}, err
		}
		defer client.Close()
		run.clients = append(run.clients, client)
	}
	ctx, cancel := context.WithTimeout(ctx, opts.Warmup+opts.Duration+graceTime)
	defer cancel()
	run.side, ctx = errgroup.WithContext(ctx)
	sideCtx, stopSide := context.WithCancel(ctx)
	request, audit := workload(sideCtx, run)
	run.side.Go(func() error {
		defer stopSide()
		return run.drive(ctx, request, audit)
	})
	if err := run.side.Wait(); err != nil {
		return Report{}, err
	}
	return run.samples.report(run.elapsed), nil
}

func (r *Run) drive(ctx context.Context, request, audit func(*Caller) error) error {
	callers, noise := make([]*Caller, r.Callers), make([]byte, noiseBytes+r.ValueBytes)
	rand.Read(noise)
	for id := range callers {
		callers[id] = &Caller{client: r.clients[id%len(r.clients)], id: id, buffer: make([]byte, r.ValueBytes), noise: noise}
	}
	start := time.Now()
	if err := together(ctx, callers, func(c *Caller) error { return r.repeat(c, start, request) }); err != nil {
		return err
	}
	r.elapsed = min(time.Since(start)-r.Warmup, r.Duration)
	return together(ctx, callers, audit)
}

func together(ctx context.Context, callers []*Caller, fn func(*Caller) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, c := range callers {
		all.Go(func() error {
			// Thousands of goroutines that wait on one context would queue up for its lock.
			own, cancel := context.WithCancel(ctx)
			defer cancel()
			c.ctx = own
			return fn(c)
		})
	}
	return all.Wait()
}

func (r *Run) repeat(c *Caller, start time.Time, request func(*Caller) error) error {
	end := r.Warmup + r.Duration
	for due := time.Since(start); ; c.done++ {
		turn := c.done*uint64(r.Callers) + uint64(c.id)
		if r.Requests > 0 && turn >= r.Requests {
			return nil
		}
		if r.Rate > 0 {
			due = time.Duration(float64(turn) / float64(r.Rate) * float64(time.Second))
			time.Sleep(min(due, end) - time.Since(start))
		}
		if max(due, time.Since(start)) >= end {
			return nil
		}
		if err := request(c); err != nil {
			return err
		}
		now := time.Since(start)
		if now >= r.Warmup {
			r.samples.add(now - due)
		}
		due = now
	}
}
