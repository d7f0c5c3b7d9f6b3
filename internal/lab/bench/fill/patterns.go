package fill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// width is how many requests are under way at once.
const width = 512

// runPatterns returns once they sleep or have ended, and their worker has gone.
func runPatterns(ctx context.Context, client *keelson.Client, s *workload.Schedule) error {
	if err := createTrucks(ctx, client, s); err != nil {
		return fmt.Errorf("set up the trucks: %w", err)
	}
	worker := keelson.NewWorker(client)
	part.NewService(s.Workload, "").Register(worker) // No pattern comes as far as the gateway.
	part.Errand.HandleQueue(worker, part.Errands, func(_ *keelson.Run, n int) (int, error) { return n, nil })
	working, stop := context.WithCancel(ctx)
	return parallel.All(func() error {
		defer stop()
		return worker.Run(working)
	}, func() error {
		defer stop()
		return errors.Join(placeErrands(working, client, s), placeBookings(working, client, s))
	})
}

// createTrucks takes from each what its copies hold. The patterns reserve for themselves.
func createTrucks(ctx context.Context, client *keelson.Client, s *workload.Schedule) error {
	if s.Clones() == 0 {
		return nil
	}
	patterns := workload.Patterns(s.Clones())
	ofPatterns, ofCopies := make([]int64, s.Trucks), make([]int64, s.Trucks)
	for i := range patterns {
		b := s.Booking(i)
		for _, truck := range b.Trucks() {
			ofPatterns[truck] += b.Pallets
			ofCopies[truck] += b.Pallets * int64(copiesOf(i, s.Clones()))
		}
	}
	return parallel.Count(s.Trucks, width, func(truck int) error {
		if held := ofPatterns[truck] + ofCopies[truck]; held > s.TruckPallets {
			return fmt.Errorf("cloned sleepers hold %d pallets of truck %d, and truck_pallets is %d: raise that", held, truck, s.TruckPallets)
		}
		return tidewell.Capacity.Create(ctx, client, tidewell.Truck(workload.TruckName(truck)), s.TruckPallets-ofCopies[truck])
	})
}

// copiesOf is how many of so many runs are copies of a pattern.
func copiesOf(pattern, runs int) int { return (runs - 1 - pattern) / workload.Patterns(runs) }

func placeErrands(ctx context.Context, client *keelson.Client, s *workload.Schedule) error {
	return place(ctx, client, workload.Patterns(s.Ended), keelson.RunFilter{Workflow: part.ErrandWorkflow, Status: keelson.RunCompleted}, func(i int) error {
		name := workload.EndedName(i)
		_, err := part.Errands.Push(ctx, client, 0, keelson.PushOptions{IdempotencyKey: name, RunID: part.EndedID(s, i)})
		return err
	})
}

func placeBookings(ctx context.Context, client *keelson.Client, s *workload.Schedule) error {
	now := time.Now().Truncate(time.Millisecond)
	asleep := keelson.RunFilter{Workflow: workload.BookingWorkflow, Status: keelson.RunWaiting, AwaitedSignal: workload.AcceptedSignal}
	return place(ctx, client, workload.Patterns(s.Clones()), asleep, func(i int) error {
		_, err := tidewell.Place(ctx, client, part.OrderOf(s, now, i))
		return err
	})
}

// place pushes so many jobs, and waits until as many runs are settled.
func place(ctx context.Context, client *keelson.Client, runs int, settled keelson.RunFilter, push func(int) error) error {
	if err := parallel.Count(runs, width, push); err != nil {
		return fmt.Errorf("place the patterns: %w", err)
	}
	return wait.Until(ctx, func() error {
		n, err := client.CountRuns(ctx, settled)
		if err == nil && n != runs {
			err = fmt.Errorf("%d of the %d patterns of %q are %v", n, runs, settled.Workflow, settled.Status)
		}
		return err
	})
}
