package audit

import (
	"context"
	"errors"
	"fmt"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// maxProbes is how many clones of each kind have their ids and keys tried. To try millions would take longer than the run.
const maxProbes = 10_000

// otherInput is in no clone's job, so a probe is never taken for a repeat.
const otherInput = -1

// countRuns stands in for a list of the ended runs. It reads only their index.
func (a *Audit) countRuns(ctx context.Context, src Source) error {
	if a.schedule.Ended == 0 {
		return nil
	}
	runs, err := src.Client.CountRuns(ctx)
	if err != nil {
		return fmt.Errorf("count the runs: %w", err)
	}
	if runs != a.schedule.Len()+a.schedule.Ended {
		a.breach(endedStay, "it has %d, after %d bookings and %d ended runs", runs, a.schedule.Len(), a.schedule.Ended)
	}
	return nil
}

// probeClones tries to use their ids and keys again. The load only ever uses new ones, so it would pass with a store
// that took every name for new. A probe that is accepted changes the cluster, so this follows all other reading.
func (a *Audit) probeClones(ctx context.Context, src Source) error {
	s := a.schedule
	ended := func(run int) error {
		return probe(ctx, a, src, part.Errands, otherInput, part.EndedID(s, run), workload.EndedName(run))
	}
	sleeper := func(run int) error {
		return probe(ctx, a, src, tidewell.Orders, tidewell.Order{Pallets: otherInput}, a.runID(run), s.BookingName(run))
	}
	return errors.Join(sample(s.Ended, ended), sample(s.Clones(), sleeper))
}

// sample tries runs that are spread evenly over all.
func sample(runs int, try func(run int) error) error {
	probes := min(runs, maxProbes)
	return parallel.Count(probes, readWidth, func(i int) error { return try(i * runs / probes) })
}

func probe[Job any](ctx context.Context, a *Audit, src Source, queue keelson.Queue[Job], otherJob Job, id, key string) error {
	expect := func(refusal, err error, name string) error {
		if err == nil {
			a.breach(namesStay, "%s was taken for new", name)
		} else if !errors.Is(err, refusal) {
			return fmt.Errorf("try %s again: %w", name, err)
		}
		return nil
	}
	_, started := part.Errand.Start(ctx, src.Client, id, otherInput)
	_, pushed := queue.Push(ctx, src.Client, otherJob, keelson.PushOptions{IdempotencyKey: key, RunID: id})
	return errors.Join(expect(keelson.ErrAlreadyExists, started, "the id "+id), expect(keelson.ErrIdempotencyMismatch, pushed, "the key "+key))
}
