// Package disaster loses a whole cluster under bookings, restores its archive to new nodes, and audits what has come back.
package disaster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// MaxLoss is what docs/archive.md promises.
	MaxLoss = 30 * time.Second
	// stepTime bounds each thing that is waited for.
	stepTime = 2 * time.Minute
	// bookingsFile has room on every truck. Otherwise a booking that was charged in the lost seconds could rightly find its truck full.
	bookingsFile = `{
		"shippers": 300, "trucks": 200, "truck_pallets": 1000000000, "second_leg_share": 0.2, "signal_after_s": [0, 2], "timeout_s": [1, 3],
		"stream_readers": 0, "stale_reads_per_s": 0, "seed": %d,
		"gateway": {"latency_ms": [5, 50], "fail_before": 0.05, "fail_after": 0.05, "decline": 0.05},
		"phases": [{"seconds": %f, "bookings_per_s": %f, "measure": true}]}`
)

// Options describe a drill.
type Options struct {
	// Store must be empty, and able to freeze.
	Store             cluster.Store
	BookingsPerS      float64
	MarkEvery, Freeze time.Duration
	Seed              uint64
	// Dir is where to make a folder for data and logs. That of a drill which fails is kept.
	Dir      string
	Progress io.Writer
}

type drill struct {
	Options
	folder   string
	schedule *workload.Schedule
	gateway  string
	start    time.Time
}

// Run fails if the audit does, or if more than MaxLoss was lost.
func Run(ctx context.Context, opts Options) (err error) {
	w, err := workload.Parse(fmt.Appendf(nil, bookingsFile, opts.Seed, (opts.Freeze + 5*opts.MarkEvery + stepTime).Seconds(), opts.BookingsPerS))
	if err != nil {
		return err
	}
	d := &drill{Options: opts, schedule: w.Schedule()}
	if d.folder, err = os.MkdirTemp(opts.Dir, "tidewell-"); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w\nThe logs are in %s", err, d.folder)
		} else {
			err = os.RemoveAll(d.folder)
		}
	}()
	stop, err := d.serveGateway()
	if err != nil {
		return err
	}
	defer stop()
	before, lostAt, err := d.liveAndDie(ctx)
	if err != nil {
		return err
	}
	return d.comeBack(ctx, before, lostAt)
}

// serveGateway starts what outlives the cluster, and remembers every charge.
func (d *drill) serveGateway() (stop func(), err error) {
	g := d.schedule.Gateway
	server, err := gateway.Open(filepath.Join(d.folder, "ledger"), d.Seed, func() gateway.Behavior {
		least, most := time.Duration(g.LatencyMs[0])*time.Millisecond, time.Duration(g.LatencyMs[1])*time.Millisecond
		return gateway.Behavior{MinLatency: least, MaxLatency: most, FailBefore: g.FailBefore, FailAfter: g.FailAfter, Decline: g.Decline}
	})
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	d.gateway = listener.Addr().String()
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	return func() { _ = server.Close() }, nil
}

func (d *drill) liveAndDie(ctx context.Context) (_ *programs, lostAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, d.schedule.Length())
	defer cancel()
	d.say("Starting 3 nodes with 2 partitions, and a shipper to %s.", d.Store.Address)
	c, err := cluster.Start(ctx, cluster.Options{Dir: filepath.Join(d.folder, "old"), Partitions: 2})
	if err != nil {
		return nil, lostAt, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	shipper, err := c.Ship(ctx, d.Store, "--mark-every", d.MarkEvery.String())
	if shipper != nil {
		defer shipper.Close()
	}
	if err != nil {
		return nil, lostAt, err
	}
	d.start = time.Now()
	p, err := d.startPrograms(ctx, c)
	if err != nil {
		return nil, lostAt, err
	}
	defer p.stop()
	if err := p.placeBookings(ctx); err != nil {
		return nil, lostAt, err
	}
	d.say("%.0f bookings arrive each second. The archive's only base is from before the first.", d.BookingsPerS)
	if err := d.reshapeAndFreeze(ctx, c); err != nil {
		return nil, lostAt, err
	}
	wait.For(ctx, d.MarkEvery+time.Duration(rand.New(rand.NewPCG(d.Seed, 0)).Int64N(int64(d.MarkEvery))))
	lostAt = time.Now()
	var shipped string
	err = parallel.All(
		func() (err error) { shipped, err = shipper.Stop(ctx); return err },
		func() error { return parallel.Each(c.All(), (*cluster.Node).Kill) })
	p.stop()
	d.say("All nodes, their disks, the workers and the shipper are lost.\n%s", shipped)
	return p, lostAt, errors.Join(err, p.failure(), ctx.Err(), parallel.Each(c.All(), (*cluster.Node).Wipe))
}

func (d *drill) reshapeAndFreeze(ctx context.Context, c *cluster.Cluster) error {
	wait.For(ctx, d.MarkEvery/2)
	d.say("Splitting partition 1.")
	if _, err := c.Nodes[0].Admin.Split(ctx, &api.Split{Partition: 1}); err != nil {
		return err
	}
	if err := c.AwaitAtRest(ctx); err != nil {
		return err
	}
	d.say("Moving all replicas of node 3 to a new node.")
	if _, err := c.AddNode(ctx, ""); err != nil {
		return err
	}
	if _, err := c.Nodes[0].Admin.SetDuty(ctx, &api.SetDuty{Node: 3, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		return err
	}
	for ; ctx.Err() == nil && hostsAny(c.NewestLayout(ctx), 3); wait.For(ctx, 100*time.Millisecond) {
		if err := c.Crash(); err != nil {
			return err
		}
	}
	d.say("Freezing the store for %v.", d.Freeze)
	thaw, err := d.Store.Freeze()
	if err != nil {
		return err
	}
	wait.For(ctx, d.Freeze)
	d.say("Thawing it.")
	return errors.Join(thaw(), ctx.Err())
}

func hostsAny(layout *api.Layout, node uint32) bool {
	return slices.ContainsFunc(layout.Partitions, func(p *api.Partition) bool { return slices.Contains(p.Hosts(), node) })
}

func (d *drill) comeBack(ctx context.Context, before *programs, lostAt time.Time) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*stepTime)
	defer cancel()
	d.say("Starting 3 empty nodes, and running `keelson restore` and `keelson workflow release`.")
	c, err := cluster.Start(ctx, cluster.Options{Dir: filepath.Join(d.folder, "new"), Empty: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if _, err := c.Command(ctx, d.Store, "restore", d.Store.Address, "--scratch", d.folder); err != nil {
		return err
	}
	restored := time.Since(lostAt)
	if _, err := c.Command(ctx, d.Store, "workflow", "release"); err != nil {
		return err
	}
	layout := c.NewestLayout(ctx)
	after, err := d.startPrograms(ctx, c)
	if err != nil {
		return err
	}
	defer after.stop()
	src := audit.Source{Client: after.client, Namespace: api.DefaultNamespace, Gateway: gateway.NewClient(d.gateway), Start: d.start}
	src.CheckLogs = func() error { return cluster.CheckLogs(c.All()) }
	if src.Driver, err = driver.Connect(ctx, driver.Options{Addrs: c.Addrs()}); err != nil {
		return err
	}
	defer src.Driver.Close()
	a := audit.New(d.schedule)
	draining, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if err := a.AwaitRestored(draining, src); err != nil {
		return err
	}
	ended, mark := time.Since(lostAt), time.UnixMilli(layout.BackedUpMs)
	after.stopWorking()
	loss, err := a.JudgeRestored(ctx, src, audit.Restored{Mark: mark.Sub(d.start), Before: before.seen, After: after.seen})
	if err := errors.Join(err, after.failure()); err != nil {
		return err
	}
	fmt.Fprintf(d.Progress, "\nThe audit of %d restored bookings, in %d partitions:\n%s\n\n", loss.Restored, len(layout.DataPartitions()), strings.Join(a.Checklist(), "\n"))
	fmt.Fprintf(d.Progress, "Lost: the last %.1f s, with %d bookings that had been acknowledged. The gateway had charged for %d of them.\n",
		lostAt.Sub(mark).Seconds(), loss.Lost, loss.Charged)
	fmt.Fprintf(d.Progress, "Back: the cluster was founded %.1f s after the loss, took its first step after %.1f s, and had ended all work after %.1f s.\n",
		restored.Seconds(), after.firstStep().Sub(lostAt).Seconds(), ended.Seconds())
	switch {
	case a.Verdict() != "ok":
		return errors.New("the audit has failed")
	case lostAt.Sub(mark) > MaxLoss:
		return fmt.Errorf("more than %v was lost", MaxLoss)
	case loss.Restored == 0 || len(layout.DataPartitions()) != 3:
		return errors.New("the mark is from before the split or the first booking, so the drill shows nothing")
	}
	return nil
}

func (d *drill) say(format string, args ...any) {
	var at time.Duration
	if !d.start.IsZero() {
		at = time.Since(d.start)
	}
	fmt.Fprintf(d.Progress, "%5.1f s  %s\n", at.Seconds(), fmt.Sprintf(format, args...))
}
