package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

var (
	// double has one step, and returns twice its input.
	double = keelson.NewWorkflow[int, int]("double")
	// long returns the sum of twice each round's number.
	long = keelson.NewWorkflow[rounds, int]("long")
)

type rounds struct {
	Kind        string
	Count, Size int
}

// crew is workers that stand for a process each.
type crew struct {
	// activations counts how often long's code began, which is once more than it was replayed.
	activations atomic.Int64
	ended       times
}

// start returns what stops the workers, and closes their clients.
func (c *crew) start(ctx context.Context, r *rig, count int) (stop func(), err error) {
	clients, err := r.connect(ctx, count)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var working sync.WaitGroup
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	for _, client := range clients {
		w := keelson.NewWorker(client, keelson.WorkerOptions{Logger: logger})
		double.Handle(w, doubled)
		long.Handle(w, c.goRounds)
		working.Go(func() {
			if err := w.Run(ctx); ctx.Err() == nil {
				c.ended.add(0, fmt.Errorf("a worker ended: %w", err))
			}
		})
	}
	r.background.Go(working.Wait)
	return func() { cancel(); working.Wait(); closeAll(clients) }, nil
}

func doubled(run *keelson.Run, n int) (int, error) {
	return 2 * n, run.Commit("step", func(*keelson.Tx) error { return nil })
}

var roundKinds = []string{"step", "sleep", "call", "child", "agent"}

func (c *crew) goRounds(run *keelson.Run, all rounds) (sum int, err error) {
	c.activations.Add(1)
	for i := 0; i < all.Count && err == nil; i++ {
		got := 2 * i
		if all.Kind == "call" || all.Kind == "agent" {
			_, err = keelson.Call(run, "think", func(context.Context, string) ([]byte, error) { return randomBytes(all.Size), nil })
		}
		switch {
		case err != nil:
		case all.Kind == "step":
			got, err = doubled(run, i)
		case all.Kind == "sleep":
			err = keelson.Sleep(run, "nap", time.Millisecond)
		case all.Kind != "call":
			var child keelson.Child[int]
			if child, err = double.StartChild(run, "child", fmt.Sprint(run.ID(), "/", i), i); err == nil {
				got, err = child.Wait(run)
			}
		}
		sum += got
	}
	return sum, err
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func checkResult(got, want int, err error) error {
	if err == nil && got != want {
		return fmt.Errorf("a run returned %d in place of %d", got, want)
	}
	return err
}

func workLoad(cmd *cobra.Command) func(context.Context, *rig) error {
	cmd.Use, cmd.Short = "work", "Give runs of one step to workers that are mostly idle, and go on while they all restart"
	workers := cmd.Flags().Int("clients", 1000, "workers, each with a client of its own")
	rate := cmd.Flags().Int("rate", 500, "runs a second")
	return func(ctx context.Context, r *rig) error {
		var c crew
		starter, err := r.connect(ctx, 1)
		if err != nil {
			return err
		}
		stop, err := c.start(ctx, r, *workers)
		if err != nil {
			return err
		}
		if err := r.measureIdle(ctx); err != nil {
			return err
		}
		var started atomic.Int64
		execute := func(ctx context.Context, i int) error {
			got, err := double.Execute(ctx, starter[0], nameOf(int(started.Add(1))), i)
			return checkResult(got, 2*i, err)
		}
		if err := r.measureRate(ctx, "execute", *rate, execute); err != nil {
			return err
		}
		err = parallel.All(func() error { return r.measureRate(ctx, "while all workers restart", *rate, execute) }, func() error {
			stop()
			_, err := c.start(ctx, r, *workers)
			return err
		})
		return errors.Join(err, r.measureRate(ctx, "after the restart", *rate, execute), c.ended.err())
	}
}

func longLoad(cmd *cobra.Command) func(context.Context, *rig) error {
	cmd.Use, cmd.Short = "long", "Execute runs of many rounds, and count their replays"
	var all rounds
	cmd.Flags().StringVar(&all.Kind, "kind", "agent", fmt.Sprint("what a round is, one of ", roundKinds, "; an agent's is a call and a child"))
	cmd.Flags().IntVar(&all.Count, "rounds", 500, "rounds of each run")
	cmd.Flags().IntVar(&all.Size, "size", 8000, "bytes that a call returns")
	runs := cmd.Flags().Int("runs", 4, "runs, side by side")
	workers := cmd.Flags().Int("clients", 1, "workers, each with a client of its own")
	return func(ctx context.Context, r *rig) error {
		if !slices.Contains(roundKinds, all.Kind) {
			return fmt.Errorf("there is no kind %q: see --help", all.Kind)
		}
		var c crew
		starter, err := r.connect(ctx, 1)
		if err != nil {
			return err
		}
		if _, err := c.start(ctx, r, *workers); err != nil {
			return err
		}
		err = r.measure(ctx, "rounds", *runs*all.Count, func(t *times) error {
			return parallel.Count(*runs, *runs, func(i int) error {
				began := time.Now()
				got, err := long.Execute(ctx, starter[0], nameOf(i), all)
				t.add(time.Since(began), checkResult(got, all.Count*(all.Count-1), err))
				return nil
			})
		})
		r.say("activations: %d", c.activations.Load())
		return errors.Join(err, c.ended.err())
	}
}
