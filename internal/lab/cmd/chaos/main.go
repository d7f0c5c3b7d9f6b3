// Command chaos is `make chaos`: see package chaos. It is also the worker that such a run starts.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"keelson.dev/keelson/internal/lab/chaos"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// --aimed strikes at the 17 brief moments of a split or a move more often. How much more it finds was not measured. It is
// off because it leaves out all other faults. Turn it on after a change to splits or moves. See journal/design/chaos.md.
var (
	seconds    = flag.Int("seconds", 300, "for how long faults begin")
	seed       = flag.Uint64("seed", 0, "chooses the cluster's shape and the faults (default any)")
	aimed      = flag.Bool("aimed", false, "deal only the faults that are aimed at stages of splits and moves")
	partitions = flag.Int("partitions", 0, "how many to found, in place of the seed's few")
	judge      = flag.String("judge", "", "only check the record.jsonl that a failed run has left")
	work       = flag.String("work", "", "be a worker, and write down steps in this file")
	addr       = flag.String("addr", "", "with --work: the nodes")
	gateway    = flag.String("gateway", "", "with --work: the payment gateway")
	version    = flag.Uint("version", 0, "with --work: the version of the booking's code")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	switch {
	case *judge != "":
		err = judgeRecord()
	case *work != "":
		err = beWorker(ctx)
	default:
		err = run(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *seed == 0 {
		*seed = 1 + rand.Uint64N(1_000_000)
	}
	dir, err := os.MkdirTemp("", fmt.Sprint("keelson-chaos-", *seed, "-"))
	if err != nil {
		return err
	}
	opts := chaos.Options{Seed: *seed, Duration: time.Duration(*seconds) * time.Second, Aimed: *aimed, Partitions: *partitions, Dir: dir, Out: os.Stdout}
	if err := chaos.Run(ctx, opts); err != nil {
		return fmt.Errorf("%w\nThe record, logs and disks of seed %d are in %s", err, *seed, dir)
	}
	fmt.Println("PASS")
	return os.RemoveAll(dir)
}

func judgeRecord() error {
	lines, err := os.ReadFile(*judge)
	if err != nil {
		return err
	}
	ops, err := history.Read(lines)
	if err != nil {
		return err
	}
	return chaos.Judge(os.Stdout, ops)
}

func beWorker(ctx context.Context) error {
	record, err := os.OpenFile(*work, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer record.Close()
	return clients.RunWorker(ctx, *addr, *gateway, uint32(*version), record)
}
