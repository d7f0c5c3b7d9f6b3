// Package chaos runs clients and workers of every kind against real node processes under random
// faults, records every call and answer, and holds the record to each of Keelson's promises.
//
// A seed fixes the cluster's shape and the order of faults, but not how processes interleave. So a
// failed run keeps its record, logs and disks.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	// leastChecked is how many operations a verdict needs to count.
	leastChecked = 20
	// spares are the nodes that can join, besides those that have been removed.
	spares = 2
	// shownBreaches bounds what is printed of one broken promise.
	shownBreaches = 3
)

// shapes are taken in turn by seeds. Their number is odd, since each other seed has a short log.
var shapes = []cluster.Options{
	{Nodes: 3, Partitions: 2, Replicas: 3},
	{Nodes: 5, Partitions: 3, Replicas: 3},
	{Nodes: 5, Partitions: 2, Replicas: 5},
}

// Options describe a run.
type Options struct {
	Seed     uint64
	Duration time.Duration // for which faults begin
	// Aimed spends all of that time on faults that are aimed at splits and moves.
	Aimed bool
	// Dir is an empty folder for the record, the logs and the nodes' disks. The caller removes it.
	Dir string
	Out io.Writer
}

// Run fails if a promise was broken, if too little got through to judge one, if a fault missed, if a
// process crashed, if replicas disagreed, or if the cluster did not heal by itself.
func Run(ctx context.Context, opts Options) error {
	shape := shapes[opts.Seed%uint64(len(shapes))]
	shape.Dir, shape.Faulty, shape.ShortLog = opts.Dir, true, opts.Seed%2 == 1
	shape.Secure = opts.Seed%5 < 2
	if opts.Seed%4 >= 2 {
		shape.Zones = []string{"a", "b", "c"}
	}
	fmt.Fprintf(opts.Out, "seed %d: %d nodes in %d zones, %d partitions of %d replicas, short log %t, secure %t, faults for %s\n",
		opts.Seed, shape.Nodes, len(shape.Zones), shape.Partitions, shape.Replicas, shape.ShortLog, shape.Secure, opts.Duration)
	c, err := cluster.Start(ctx, shape)
	if err != nil {
		return err
	}
	workers := &crew{dir: opts.Dir, credentials: c.Credentials}
	var ops []history.Op
	if workers.addrs, err = addSpares(c, shape); err == nil {
		err = workers.start(opts.Seed)
	}
	if err == nil {
		ops, err = storm(ctx, c, workers, opts)
	}
	complete := err == nil
	tellHits(opts.Out, c, ops)
	if !complete {
		saveStatus(c, filepath.Join(opts.Dir, "status.txt"))
	}
	steps, crashed := workers.close()
	ops = append(ops, steps...)
	err = errors.Join(err, crashed, c.Close(), cluster.CheckLogs(c.All()), save(filepath.Join(opts.Dir, "record.jsonl"), ops))
	if !complete {
		return err // without the final reads, every write would look lost
	}
	return errors.Join(err, Judge(opts.Out, ops))
}

// addSpares gives the addresses of all nodes that there can be.
func addSpares(c *cluster.Cluster, shape cluster.Options) (addrs []string, err error) {
	addrs = c.Addrs()
	for range spares {
		spare, err := c.AddSpare(shape.Zone(len(addrs)))
		if err != nil {
			return nil, err
		}
		addrs = append(addrs, spare.Addr)
	}
	return addrs, nil
}

// saveStatus keeps what each node says of itself, for whoever looks into a failure.
func saveStatus(c *cluster.Cluster, path string) {
	text := prototext.Format(c.NewestLayout(context.Background()))
	for _, n := range c.All() {
		status, err := n.Status(context.Background())
		text += fmt.Sprintf("\n%s at %s: layout %d, error %v\n", n.Name, n.Addr, status.GetLayoutVersion(), err)
		for _, r := range status.GetReplicas() {
			text += fmt.Sprintln(r)
		}
	}
	_ = os.WriteFile(path, []byte(text), 0o644) // the run has failed already
}

// storm returns the clients' record, which is complete unless there is an error.
func storm(ctx context.Context, c *cluster.Cluster, workers *crew, opts Options) (ops []history.Op, err error) {
	workloads := []Workload{
		Keys, Counters, Expiries, Streams, Transactions, Queues, Scans, Stock,
		Errands, Rounds, Couriers, Bookings(gateway.NewClient(workers.gatewayAddr)),
	}
	if !opts.Aimed { // moves are then quick, so that there are more of them
		workloads = append(workloads, Ballast)
	}
	load, err := StartLoad(ctx, c, opts.Seed, workloads...)
	if err != nil {
		return nil, err
	}
	defer func() {
		load.Close()
		ops = load.Ops()
	}()
	began := history.Now()
	report := func(op history.Op) {
		load.record(op)
		fmt.Fprintf(opts.Out, "  %s +%5.1fs for %4.1fs  %s: %s %s %s%s\n", time.Unix(0, int64(op.Call)).Format("15:04:05.000"),
			time.Duration(op.Call-began).Seconds(), time.Duration(op.Return-op.Call).Seconds(), op.Name, op.Values[0], op.Expect, op.Value,
			map[history.Outcome]string{history.NotApplied: " (it harmed nothing)"}[op.Outcome])
	}
	nemesis, random := newNemesis(c, load, report), func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(opts.Seed, ^n)) }
	longest, err := nemesis.splitInCalm(ctx, random(2))
	if err != nil {
		return nil, fmt.Errorf("a split without faults: %w", err)
	}
	fmt.Fprintf(opts.Out, "  a split without faults kept no request for over %s\n", longest.Round(time.Millisecond))
	load.gateways.Store(&workers.addrs)
	until := time.Now().Add(opts.Duration)
	err = parallel.All(
		func() error { return nemesis.deal(ctx, random(0), until, opts.Aimed) },
		func() error { return workers.harass(ctx, random(1), until, report) },
	)
	if err != nil {
		return nil, err
	}
	return nil, Settle(ctx, c, load)
}

// Settle waits for a cluster to heal by itself and to serve its clients again, and completes their record.
// Every change of shape must have finished by then, and have left no folder behind.
func Settle(ctx context.Context, c *cluster.Cluster, load *Load) error {
	ctx, cancel := context.WithTimeoutCause(ctx, healTimeout, fmt.Errorf("%s have passed since the last fault", healTimeout))
	defer cancel()
	if err := c.AwaitAtRest(ctx); err != nil {
		return fmt.Errorf("the cluster did not heal: %w", err)
	}
	if err := load.Finish(ctx); err != nil {
		return err
	}
	return c.AwaitTidy(ctx)
}

func save(path string, ops []history.Op) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(history.Write(file, ops...), file.Close())
}

// Judge prints a line for each promise, and fails unless the record shows that all were kept.
func Judge(out io.Writer, ops []history.Op) (err error) {
	outcomes, struck := map[history.Outcome]int{}, map[string]bool{}
	for _, op := range ops {
		outcomes[op.Outcome]++
		if op.Kind == history.Fault {
			struck[op.Name] = true
		}
	}
	fmt.Fprintf(out, "%d operations: %d done, %d not applied, %d with an unknown outcome; %d kinds of fault\n",
		len(ops), outcomes[history.Done], outcomes[history.NotApplied], outcomes[history.Unknown], len(struck))
	for _, v := range history.Check(ops) {
		// Two promises are put to the test only by their own faults, which a short run may not come to.
		probed := v.Promise == history.CatchesUp || v.Promise == history.Minority
		word := "kept"
		switch {
		case len(v.Broken) > 0:
			word, err = "BROKEN", errors.Join(err, fmt.Errorf("broken %d times: %s", len(v.Broken), v.Promise))
		case probed && v.Checked == 0:
			word = "untried"
		case !probed && v.Checked < leastChecked:
			word, err = "UNJUDGED", errors.Join(err, fmt.Errorf("too little work got through to judge: %s", v.Promise))
		}
		fmt.Fprintf(out, "%-8s %-46s %8d checked\n", word, v.Promise, v.Checked)
		for _, breach := range v.Broken[:min(len(v.Broken), shownBreaches)] {
			fmt.Fprintf(out, "    %s\n", breach)
		}
	}
	return err
}
