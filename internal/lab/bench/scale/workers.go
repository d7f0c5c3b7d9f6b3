package scale

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

var nothing = keelson.NewWorkflow[string, string]("nothing")

// watchWorkers measures the cluster with workers that have nothing to do, and then how soon they do something.
func (r *run) watchWorkers(ctx context.Context) (err error) {
	working, stop := context.WithCancel(ctx)
	var workers errgroup.Group
	var clients []*keelson.Client
	defer func() {
		stop()
		err = errors.Join(err, workers.Wait())
		for _, client := range clients {
			_ = client.Close()
		}
	}()
	for range r.Workers {
		client, err := keelson.Connect(ctx, keelson.Options{Addr: r.cluster.seeds(), Namespace: api.DefaultNamespace})
		if err != nil {
			return err
		}
		clients = append(clients, client)
		worker := keelson.NewWorker(client, keelson.WorkerOptions{})
		nothing.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
			return keelson.Commit(run, "nothing", func(*keelson.Tx) (string, error) { return "", nil })
		})
		workers.Go(func() error { return worker.Run(working) })
	}
	if err := sleep(ctx, r.Settle); err != nil {
		return err
	}
	own := func() time.Duration { return process.ReadUsage(os.Getpid()).CPU }
	cores, err := r.cores(ctx, r.cluster.cpu, own)
	if err != nil {
		return err
	}
	r.say("With %d idle workers, the cluster took %.2f cores, and the workers %.2f.", r.Workers, cores[0], cores[1])
	return r.timeFirstRuns(ctx)
}

// timeFirstRuns has one run done in each partition, one after another.
func (r *run) timeFirstRuns(ctx context.Context) error {
	var times []time.Duration
	for _, route := range r.routes {
		id, began := nameIn(route)+"/first", time.Now()
		if _, err := nothing.Start(ctx, r.client, id, "", keelson.StartOptions{}); err != nil {
			return fmt.Errorf("start %s: %w", id, err)
		}
		if _, err := nothing.Await(ctx, r.client, id); err != nil {
			return fmt.Errorf("await %s: %w", id, err)
		}
		times = append(times, time.Since(began).Round(100*time.Microsecond))
	}
	slices.Sort(times)
	r.say("Each partition's next run, of one step, took %v at the median and %v at most.", times[len(times)/2], times[len(times)-1])
	return nil
}
