// Package chaos runs clients and workers of every kind against real node processes under random
// faults, records every call and answer, and holds the record to each of Keelson's promises.
//
// A seed fixes the cluster's shape and the order of faults, but not how processes interleave. So a
// failed run keeps its record, logs and disks.
package chaos

import (
	"cmp"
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
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/chaos/nemesis"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// spares are the nodes that can join, besides those that have been removed.
const spares = 2

// shapes are taken in turn by seeds. Their number is odd, since every second seed has a short log.
var shapes = []cluster.Options{
	{Nodes: 3, Partitions: 2, Replicas: 3},
	{Nodes: 5, Partitions: 3, Replicas: 3},
	{Nodes: 5, Partitions: 2, Replicas: 5},
}

// rowsModes are taken in turn too, and their number shares no factor with the other cycles. A node draws from its seed's at each start.
var rowsModes = [][]string{changingRows, {"always"}, changingRows, {"never"}, {"always"}, {"auto"}, {"always"}}

var changingRows = []string{"always", "always", "auto", "never"}

func shapeOf(seed uint64) cluster.Options {
	shape := shapes[seed%uint64(len(shapes))]
	shape.Faulty = true
	shape.ShortLog = seed%2 == 1
	shape.Secure = seed%5 < 2
	shape.Rows = rowsModes[seed%uint64(len(rowsModes))]
	if seed%4 >= 2 {
		shape.Zones = []string{"a", "b", "c"}
	}
	return shape
}

// Options describe a run.
type Options struct {
	Seed     uint64
	Duration time.Duration // for which faults begin
	// Aimed spends all of that time on faults that are aimed at splits and moves.
	Aimed bool
	// Partitions, unless 0, takes the place of the seed's number.
	Partitions int
	// Dir is an empty folder for the record, the logs and the nodes' disks. The caller removes it.
	Dir string
	Out io.Writer
}

// Run fails if a promise was broken, if too little got through to judge one, if a fault missed, if a
// process crashed, if replicas disagreed, or if the cluster did not heal by itself.
func Run(ctx context.Context, opts Options) error {
	shape := shapeOf(opts.Seed)
	shape.Dir, shape.Partitions = opts.Dir, cmp.Or(opts.Partitions, shape.Partitions)
	fmt.Fprintf(opts.Out, "seed %d: %d nodes in %d zones, %d partitions of %d replicas, short log %t, secure %t, rows %v, faults for %s\n",
		opts.Seed, shape.Nodes, len(shape.Zones), shape.Partitions, shape.Replicas, shape.ShortLog, shape.Secure, shape.Rows, opts.Duration)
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
		ops, err = playFaults(ctx, c, workers, opts)
	}
	complete := err == nil
	printHappenings(opts.Out, c, ops)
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

// playFaults returns the clients' record, which is complete unless there is an error.
func playFaults(ctx context.Context, c *cluster.Cluster, workers *crew, opts Options) (ops []history.Op, err error) {
	workloads := []clients.Workload{
		clients.Keys, clients.Counters, clients.Expiries, clients.Streams, clients.Transactions, clients.Queues, clients.Scans, clients.QueueCounts,
		clients.Workflows, clients.Continuations, clients.Outboxes, clients.Bookings(gateway.NewClient(workers.gatewayAddr)),
	}
	if !opts.Aimed { // moves are then quick, so that there are more of them
		workloads = append(workloads, clients.Ballast)
	}
	load, err := clients.Start(ctx, c, opts.Seed, workloads...)
	if err != nil {
		return nil, err
	}
	defer func() {
		load.Close()
		ops = load.Ops()
	}()
	began := history.Now()
	report := func(op history.Op) {
		load.Record(op)
		printFault(opts.Out, op, began)
	}
	random := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(opts.Seed, ^stream)) }
	dealer := nemesis.New(c, load, report)
	longest, err := dealer.SplitInCalm(ctx, random(2))
	if err != nil {
		return nil, fmt.Errorf("a split without faults: %w", err)
	}
	fmt.Fprintf(opts.Out, "  a split without faults kept no request for over %s\n", longest.Round(time.Millisecond))
	load.UseNodes(workers.addrs)
	until := time.Now().Add(opts.Duration)
	err = parallel.All(
		func() error { return dealer.Deal(ctx, random(0), until, opts.Aimed) },
		func() error { return workers.harass(ctx, random(1), until, report) },
		func() error { return workers.deploy(ctx, random(3), until, load.Record) },
	)
	if err != nil {
		return nil, err
	}
	if err := load.Settle(ctx, c); err != nil {
		return nil, err
	}
	return nil, c.CompareRows(ctx)
}

func save(path string, ops []history.Op) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(history.Write(file, ops...), file.Close())
}
