// Command burst shows what fair shares and limits do. On a cluster of real processes, one shipper
// pushes far more jobs than the workers can take, while thousands of others push one now and then. It
// reports how long the others waited, and the most that the workers saw go at once and in a second.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
)

const (
	partitions = 3
	burster    = "burster"
	pushers    = 512
)

// -runs, -faults and -late gain nothing: they choose which rows of journal/design/limits.md are measured. They are off because
// the plain case is jobs without faults. Turn one on to repeat its rows.
var (
	burst    = flag.Int("burst", 100_000, "the jobs of the one shipper")
	shippers = flag.Int("shippers", 29_999, "the other shippers")
	trickle  = flag.Int("trickle", 500, "their jobs a second, together, until the burst is done")
	workers  = flag.Int("workers", 120, "how many jobs can be worked on at once")
	workTime = flag.Duration("work", 20*time.Millisecond, "how long each takes")
	fair     = flag.Bool("fair", true, "give each job its shipper as its fairness key")
	asRuns   = flag.Bool("runs", false, "turn the jobs into runs, and limit their workflow")
	faults   = flag.Bool("faults", false, "kill each partition's leader in turn, and split each partition")

	concurrency    = flag.Uint("concurrency", 0, "the limit on jobs at once, for all shippers together")
	rate           = flag.Float64("rate", 0, "the limit on jobs a second, for all shippers together")
	keyConcurrency = flag.Uint("key-concurrency", 0, "the limit on jobs at once, for each shipper")
	keyRate        = flag.Float64("key-rate", 0, "the limit on jobs a second, for each shipper")
	late           = flag.Bool("late", false, "set the limits only once the burst has been pushed")

	orders = keelson.NewQueue[order]("orders")
	haul   = keelson.NewWorkflow[order, struct{}]("haul")
)

type order struct {
	Number  int
	Shipper string
	// Due is when it was to be pushed, which is what its wait counts from.
	Due time.Time
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "keelson-burst-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	nodes, err := cluster.Start(ctx, cluster.Options{Dir: dir, Partitions: partitions})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	return play(ctx, nodes)
}

func play(ctx context.Context, nodes *cluster.Cluster) (err error) {
	// Each has a connection of its own, as it would have a process.
	var operator, bursting, trickling, working *keelson.Client
	for _, c := range []**keelson.Client{&operator, &bursting, &trickling, &working} {
		if *c, err = keelson.Connect(ctx, keelson.Options{Addr: strings.Join(nodes.Addrs(), ",")}); err != nil {
			return err
		}
		defer (*c).Close()
	}
	if !*late {
		if err := setLimits(ctx, operator); err != nil {
			return err
		}
	}

	t, cpu := newTally(*burst), nodes.Usage().CPU
	all, ctx := errgroup.WithContext(ctx)
	workCtx, stopWork := context.WithCancel(ctx)
	all.Go(func() error { return work(workCtx, working, t) })
	all.Go(func() error {
		if err := pushBurst(ctx, bursting); err != nil || !*late {
			return err
		}
		return setLimits(ctx, operator)
	})
	all.Go(func() error {
		defer stopWork()
		pushed, err := pushTrickle(ctx, trickling, t.burstDone)
		return errors.Join(err, t.await(ctx, *burst+pushed))
	})
	if *faults {
		all.Go(func() error { return harm(ctx, nodes) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	t.report(nodes.Usage().CPU - cpu)
	return nil
}

func setLimits(ctx context.Context, c *keelson.Client) error {
	set := orders.SetLimit
	if *asRuns {
		set = haul.SetLimit
	}
	for _, l := range []keelson.Limit{
		{Concurrency: int(*concurrency), Rate: *rate}, {EachKey: true, Concurrency: int(*keyConcurrency), Rate: *keyRate},
	} {
		if err := set(ctx, c, l); err != nil {
			return err
		}
	}
	return nil
}

func work(ctx context.Context, c *keelson.Client, t *tally) error {
	if !*asRuns {
		return orders.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: *workers}, func(_ context.Context, job keelson.Job[order]) error {
			t.work(job.Payload)
			return nil
		})
	}
	w := keelson.NewWorker(c, keelson.WorkerOptions{MaxRuns: *workers / partitions})
	haul.HandleQueue(w, orders, func(run *keelson.Run, o order) (struct{}, error) {
		// Unlike a Call, a Commit keeps its place in the worker.
		return keelson.Commit(run, "haul", func(*keelson.Tx) (none struct{}, _ error) {
			t.work(o)
			return none, nil
		})
	})
	return w.Run(ctx)
}

func push(ctx context.Context, c *keelson.Client, o order) error {
	var opts keelson.PushOptions
	if *fair {
		opts.FairnessKey = o.Shipper
	}
	_, err := orders.Push(ctx, c, o, opts)
	return err
}

func pushBurst(ctx context.Context, c *keelson.Client) error {
	var pushes errgroup.Group
	pushes.SetLimit(pushers)
	for n, due := 0, time.Now(); n < *burst; n++ {
		pushes.Go(func() error { return push(ctx, c, order{n, burster, due}) })
	}
	return pushes.Wait()
}

// pushTrickle keeps to its schedule, however slow the answers are.
func pushTrickle(ctx context.Context, c *keelson.Client, until <-chan struct{}) (pushed int, err error) {
	var pushes errgroup.Group
	for due := time.Now(); ; pushed++ {
		due = due.Add(time.Second / time.Duration(*trickle))
		select {
		case <-time.After(time.Until(due)):
		case <-until:
			return pushed, pushes.Wait()
		case <-ctx.Done():
			return pushed, pushes.Wait()
		}
		o := order{*burst + pushed, fmt.Sprint("shipper-", rand.IntN(*shippers)), due}
		pushes.Go(func() error { return push(ctx, c, o) })
	}
}

// harm strikes every partition, so that it is sure to hit those that count for the limits.
func harm(ctx context.Context, nodes *cluster.Cluster) error {
	began := time.Now()
	for id := uint32(1); id <= partitions; id++ {
		time.Sleep(time.Second)
		leader, err := nodes.Leader(ctx, id)
		if err != nil {
			return err
		}
		log.Printf("after %.1fs: kill the leader of partition %d, start it again, and split", time.Since(began).Seconds(), id)
		if err := errors.Join(leader.Kill(), leader.Start(ctx), nodes.AwaitCaughtUp(ctx)); err != nil {
			return err
		}
		if _, err := leader.Admin.Split(ctx, &api.Split{Partition: id}); err != nil {
			return err
		}
		for len(nodes.NewestLayout(ctx).DataPartitions()) < int(partitions+id) && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		if err := nodes.AwaitHealthy(ctx); err != nil {
			return err
		}
	}
	log.Printf("after %.1fs: the faults are over", time.Since(began).Seconds())
	return nil
}
