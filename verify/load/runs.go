package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

func (l *Load) startRuns(ctx context.Context) error {
	if err := errors.Join(
		gated.SetLimit(ctx, l.auditor.sdk, keelson.Limit{Concurrency: record.RunConcurrency}),
		tick.Schedule(ctx, l.auditor.sdk, record.Schedule, "@every 1s", ""),
	); err != nil {
		return err
	}
	l.repeat(l.writers, 12, 50*time.Millisecond, placeAnOrder)
	l.repeat(l.writers, 16, 50*time.Millisecond, meddleWithAnOrder)
	l.repeat(l.writers, 2, 3*time.Second, func(a *actor) {
		for range 4 {
			a.do(record.Op{Kind: record.Start, Name: "gated-" + a.unique(), Key: record.Gated})
		}
	})
	l.repeat(l.writers, 2, 400*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Start, Name: "rounds-" + a.unique(), Key: record.Rounds})
	})
	l.repeat(l.writers, 1, 50*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Put, Name: record.Heartbeat, Value: a.unique()})
	})
	return nil
}

func newOrder(a *actor) record.Op {
	return record.Op{Kind: record.Start, Name: a.pick(effects) + a.unique(), Key: record.Order, Value: a.pick([]string{record.Plain, record.WithChild, record.Failing})}
}

// placeAnOrder starts a run twice, or through a queue, and signals it twice, before or after that.
func placeAnOrder(a *actor) {
	start := newOrder(a)
	signal := record.Op{Kind: record.Signal, Name: start.Name, Value: a.unique()}
	if a.IntN(3) == 0 {
		a.do(signal)
	}
	if a.IntN(3) == 0 {
		a.try(start, a.patience(), func(ctx context.Context, op *record.Op) error {
			_, err := orders.Push(ctx, a.sdk, op.Value, keelson.PushOptions{RunID: op.Name})
			return err
		})
	} else {
		a.do(start)
		a.do(start)
	}
	if a.IntN(3) > 0 {
		time.Sleep(a.upTo(400 * time.Millisecond))
		a.do(signal)
		a.do(signal)
	}
}

// meddleWithAnOrder starts a run, and cancels, terminates, pauses or forks it at some point of its life.
func meddleWithAnOrder(a *actor) {
	id := a.do(newOrder(a)).Name
	delay := a.upTo([]time.Duration{10 * time.Millisecond, time.Second, 2 * time.Second}[a.IntN(3)])
	if time.Sleep(delay); delay > 10*time.Millisecond { // a request that is to race the first steps is not held up
		a.try(record.Op{Kind: record.Napping, Name: id}, 50*time.Millisecond, a.isNapping)
	}
	action := a.pick([]string{"cancel", "terminate", "pause", "pause"})
	a.control(id, action)
	for i := range a.IntN(3) {
		fork := record.Op{Kind: record.Fork, Name: fmt.Sprint(id, "-fork", i), Key: id, Number: a.Int64N(5)}
		a.try(fork, a.patience(), func(ctx context.Context, op *record.Op) error {
			return a.sdk.ForkRun(ctx, op.Key, op.Name, int(op.Number))
		})
	}
	if action == "pause" {
		a.control(id, "resume")
	}
}

func (a *actor) isNapping(ctx context.Context, op *record.Op) error {
	run, err := a.sdk.DescribeRun(ctx, op.Name)
	op.Number = oneIf(len(run.OpenSteps) == 1 && run.OpenSteps[0].Name == record.Nap)
	return err
}

func (a *actor) control(id, action string) record.Op {
	return a.try(record.Op{Kind: record.Control, Name: id, Value: action}, a.patience(), func(ctx context.Context, _ *record.Op) error {
		switch action {
		case "cancel":
			return a.sdk.CancelRun(ctx, id, record.Meddling)
		case "terminate":
			return a.sdk.TerminateRun(ctx, id, record.Meddling)
		case "pause":
			return a.sdk.PauseRun(ctx, id, record.Meddling)
		}
		return a.sdk.ResumeRun(ctx, id)
	})
}
