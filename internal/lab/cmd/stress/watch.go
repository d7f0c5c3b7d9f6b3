package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// watchKinds say what the watch of a name asks for, and which key is put for it.
var watchKinds = map[string]func(name string) (keelson.WatchOptions, string){
	"key": func(name string) (keelson.WatchOptions, string) { return keelson.WatchOptions{Key: name}, name },
	"prefix": func(name string) (keelson.WatchOptions, string) {
		return keelson.WatchOptions{Prefix: name}, name + "-x"
	},
	"routed": func(name string) (keelson.WatchOptions, string) {
		return keelson.WatchOptions{Prefix: "{" + name + "}/"}, "{" + name + "}/x"
	},
}

func watchLoad(cmd *cobra.Command) func(context.Context, *rig) error {
	cmd.Use, cmd.Short = "watch", "Put keys beside many watches, and demand each change once, in order, at its own watch"
	watches := cmd.Flags().Int("watches", 10000, "watches, each of a name of its own")
	clientCount := cmd.Flags().Int("clients", 1, "clients that share the watches")
	kind := cmd.Flags().String("kind", "prefix", "what is watched: key, prefix or routed")
	rate := cmd.Flags().Int("rate", 2000, "puts a second")
	kill := cmd.Flags().Bool("kill", false, "kill and restart the first partition's leader halfway through the last phase")
	return func(ctx context.Context, r *rig) error {
		ask := watchKinds[*kind]
		if ask == nil {
			return fmt.Errorf("there is no kind %q: see --help", *kind)
		}
		clients, err := r.connect(ctx, *clientCount+1)
		if err != nil {
			return err
		}
		keys, delivered := keelson.NewKeys[parcel]("k/"), new(times)
		put := func(ctx context.Context, name, number int) error {
			_, key := ask(nameOf(name))
			return keys.Put(ctx, clients[0], key, parcel{number, time.Now()})
		}
		putUnwatched := func(ctx context.Context, i int) error { return put(ctx, *watches+i%*watches, i) }
		if err := r.measureRate(ctx, "put before any watch", *rate, putUnwatched); err != nil {
			return err
		}

		seen := make([]atomic.Bool, operations(*rate, r.length))
		watchOf := func(number int) int { return int(uint64(number) * 0x9E3779B97F4A7C15 >> 32 % uint64(*watches)) }
		follow := func(i int, w *keelson.Watch[parcel]) {
			var version uint64
			for change, err := range w.Changes(ctx) {
				if ctx.Err() != nil {
					return
				}
				if n := change.Value.Number; err == nil && (watchOf(n) != i || change.Version <= version || seen[n].Swap(true)) {
					err = fmt.Errorf("watch %d got put %d at version %d after %d: twice, out of order, or for another", i, n, change.Version, version)
				}
				version = change.Version
				delivered.add(time.Since(change.Value.Sent), err)
			}
		}
		err = parallel.Count(*watches, 256, func(i int) error {
			options, _ := ask(nameOf(i))
			w, err := keys.Watch(ctx, clients[1+i%*clientCount], options)
			if err == nil {
				r.background.Go(func() { follow(i, w) })
			}
			return err
		})
		if err != nil {
			return err
		}
		if err := r.measureIdle(ctx); err != nil {
			return err
		}
		if err := r.measureRate(ctx, "put what nobody watches", *rate, putUnwatched); err != nil {
			return err
		}
		defer r.say("delivered: %v", delivered)
		return r.measure(ctx, "put what is watched", len(seen), func(t *times) error {
			return parallel.All(func() error {
				drive(ctx, t, *rate, r.length, func(ctx context.Context, i int) error { return put(ctx, watchOf(i), i) })
				return delivered.await(ctx, len(seen))
			}, func() error { return r.killHalfwayIf(ctx, *kill) })
		})
	}
}
