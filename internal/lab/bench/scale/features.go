package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

var (
	keys    = keelson.NewKeys[string]("keys/")
	streams = keelson.NewStreams[int]("streams/")
	jobs    = keelson.NewQueue[string]("jobs")
	echo    = keelson.NewWorkflow[string, string]("echo")
)

// nameIn is a name that lives in the partition of a route.
func nameIn(route string) string { return "{" + route + "}" }

// useAll uses keys, streams, queues and workflows in every partition at once, and leaves something of each behind.
func (r *run) useAll(ctx context.Context) (err error) {
	if r.routes, err = findRoutes(ctx, r.cluster.seeds()); err != nil {
		return err
	}
	if r.client, err = keelson.Connect(ctx, keelson.Options{Addr: r.cluster.seeds(), Namespace: api.DefaultNamespace}); err != nil {
		return err
	}
	began := time.Now()
	worker := keelson.NewWorker(r.client, keelson.WorkerOptions{})
	echo.Handle(worker, func(run *keelson.Run, route string) (string, error) {
		return keelson.Commit(run, "read", func(tx *keelson.Tx) (string, error) { return keys.GetTx(tx, nameIn(route)) })
	})
	working, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = worker.Run(working) // if it fails, the runs do not end
	}()
	err = r.eachPartition(func(route string) error { return r.use(ctx, route) })
	stop()
	<-stopped
	if err != nil {
		return err
	}
	r.say("One connection used keys, streams, queues and workflows in each of %d partitions, in %.1f s.", len(r.routes), time.Since(began).Seconds())
	return nil
}

// findRoutes gives a route in each partition.
func findRoutes(ctx context.Context, addrs string) ([]string, error) {
	d, err := driver.Connect(ctx, driver.Options{Addrs: driver.ParseAddrs(addrs)})
	if err != nil {
		return nil, err
	}
	defer d.Close()
	var routes []string
	layout, found := d.Layout(), map[uint32]bool{}
	for i := 0; len(routes) < len(layout.DataPartitions()); i++ {
		route := strconv.Itoa(i)
		if id := layout.Owner(api.RouteSlot(api.DefaultNamespace, route)).Id; !found[id] {
			routes, found[id] = append(routes, route), true
		}
	}
	return routes, nil
}

func (r *run) eachPartition(do func(route string) error) error {
	return parallel.Count(len(r.routes), len(r.routes), func(i int) error {
		if err := do(r.routes[i]); err != nil {
			return fmt.Errorf("in the partition of route %s: %w", r.routes[i], err)
		}
		return nil
	})
}

// use pushes two jobs and takes one, so that the other is there to be found.
func (r *run) use(ctx context.Context, route string) error {
	routed := keelson.PushOptions{Route: route}
	err := errors.Join(
		keys.Put(ctx, r.client, nameIn(route), route), errorOf(streams.Append(ctx, r.client, nameIn(route), []int{0})),
		errorOf(jobs.Push(ctx, r.client, "first", routed)), errorOf(jobs.Push(ctx, r.client, "second", routed)),
		errorOf(echo.Start(ctx, r.client, nameIn(route), route, keelson.StartOptions{})),
	)
	if err != nil {
		return err
	}
	return r.verify(ctx, route, 1, "first")
}

// verify expects the key, the run's result, records that count up from 0, and a job, which it acknowledges.
func (r *run) verify(ctx context.Context, route string, records int, payload string) error {
	if value, err := keys.Get(ctx, r.client, nameIn(route)); err != nil || value != route {
		return errors.Join(fmt.Errorf("the key holds %q", value), err)
	}
	if result, err := echo.Await(ctx, r.client, nameIn(route)); err != nil || result != route {
		return errors.Join(fmt.Errorf("the run gave %q", result), err)
	}
	var got, want []int
	for record, err := range streams.Read(ctx, r.client, nameIn(route), keelson.ReadOptions{Offset: new(uint64(0))}) {
		if err != nil {
			return err
		}
		got = append(got, record.Value)
	}
	for i := range records {
		want = append(want, i)
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("the stream holds %v, after %d appends were acknowledged", got, records)
	}
	job, err := jobs.Pop(ctx, r.client, keelson.PopOptions{Route: route})
	if err != nil || job.Payload != payload {
		return errors.Join(fmt.Errorf("the queue gave %q in place of %q", job.Payload, payload), err)
	}
	return job.Ack(ctx, r.client)
}

func errorOf[T any](_ T, err error) error { return err }
