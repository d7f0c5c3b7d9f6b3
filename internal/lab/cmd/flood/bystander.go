package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// bystanderPatience is the deadline of each of the bystander's requests.
	bystanderPatience = 10 * time.Second
	// appendAfter is how long one of its reads waits for a record.
	appendAfter = 200 * time.Millisecond
)

// standBy is a well-behaved client in the default namespace. It repeats each of its tasks until ctx ends, and prints how that went.
// Over HTTP it does not try again, so every refusal shows.
func standBy(ctx context.Context, addr string, out io.Writer) error {
	d, err := driver.Connect(ctx, driver.Options{Addrs: []string{addr}})
	if err != nil {
		return err
	}
	defer d.Close()
	keys, streams := apiconnect.NewKeysClient(http.DefaultClient, "http://"+addr), apiconnect.NewStreamsClient(http.DefaultClient, "http://"+addr)
	putAndGet := func(key string, size int) func(context.Context) error {
		return func(ctx context.Context) error {
			put := &api.Put{Key: key, Value: padding[:size]}
			if _, err := d.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}}); err != nil {
				return err
			}
			_, err := d.Ask(ctx, &api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: key}}})
			return err
		}
	}
	tasks := map[string]func(context.Context) error{
		"small": putAndGet("small", 16),
		"large": putAndGet("large", api.MaxValueBytes),
		"large-http": func(ctx context.Context) error {
			if _, err := keys.Put(ctx, &api.Put{Key: "large-http", Value: padding[:api.MaxValueBytes]}); err != nil {
				return err
			}
			_, err := keys.Get(ctx, &api.Get{Key: "large-http"})
			return err
		},
		"waiting": awaitingARecord(d, func(ctx context.Context, stream string) (*api.ReadResult, error) {
			reply, err := d.Ask(ctx, &api.Query{WaitMs: 30_000, Kind: &api.Query_Read{Read: &api.Read{Stream: stream}}})
			return reply.GetRead(), err
		}),
		"waiting-http": awaitingARecord(d, func(ctx context.Context, stream string) (*api.ReadResult, error) {
			return streams.Read(ctx, &api.ReadRequest{Stream: stream, WaitMs: 30_000})
		}),
	}
	names := slices.Sorted(maps.Keys(tasks))
	reports := make([]string, len(names))
	var all sync.WaitGroup
	for i, name := range names {
		all.Go(func() { reports[i] = repeat(ctx, tasks[name]) })
	}
	all.Wait()
	for i, name := range names {
		fmt.Fprintln(out, name+":", reports[i])
	}
	return nil
}

// awaitingARecord has read wait on a new stream, and then appends to that.
func awaitingARecord(d *driver.Driver, read func(context.Context, string) (*api.ReadResult, error)) func(context.Context) error {
	return func(ctx context.Context) error {
		stream := fmt.Sprint(time.Now().UnixNano())
		var appending sync.WaitGroup
		defer appending.Wait()
		appending.Go(func() {
			wait.For(ctx, appendAfter)
			record := &api.Append{Stream: stream, Records: [][]byte{nil}}
			_, _ = d.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Append{Append: record}}}}) // the read would fail too
		})
		page, err := read(ctx, stream)
		if err == nil && len(page.GetRecords()) == 0 {
			err = context.DeadlineExceeded
		}
		return err
	}
}

func repeat(ctx context.Context, task func(context.Context) error) string {
	var served, failed int
	var longest time.Duration
	var last error
	for ; ctx.Err() == nil; wait.For(ctx, appendAfter) {
		began := time.Now()
		patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), bystanderPatience)
		if err := task(patient); err != nil {
			failed, last = failed+1, err
		} else {
			served++
		}
		cancel()
		longest = max(longest, time.Since(began))
	}
	report := fmt.Sprintf("%d served, %d failed, longest %.1f s", served, failed, longest.Seconds())
	if last != nil {
		report += fmt.Sprintf(" (%v)", last)
	}
	return report
}
