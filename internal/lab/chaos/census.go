package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// These workloads ask what every partition has a part of, and so depend on who owns which slot.

// rollNames is how many keys share a prefix, which is what a scan reads.
const rollNames = 400

var (
	rolls = keelson.NewKeys[string]("roll/")
	stock = keelson.NewQueue[string]("stock")
)

// Scans puts keys once and deletes some, and scans them, at times slowly enough for a split to come between two pages.
func Scans(_ context.Context, l *Load) (func(context.Context) error, error) {
	var puts atomic.Int64
	roll := func(n int64) string { return fmt.Sprint(n/rollNames, "/") }
	l.write(4, 80*time.Millisecond, func(a *actor) {
		op := history.Op{Kind: history.Enrol, Name: roll(puts.Add(1))}
		op.Value = op.Name + a.token()
		put := a.try(op, func(ctx context.Context, op *history.Op) error { return rolls.Put(a.client.With(ctx), op.Value, "") })
		op.Kind = history.StrikeOff
		if put.Outcome == history.Done && a.oneIn(4) {
			a.rest(300 * time.Millisecond)
			a.try(op, func(ctx context.Context, op *history.Op) error { return rolls.Delete(a.client.With(ctx), op.Value) })
		}
	})
	l.write(4, 200*time.Millisecond, func(a *actor) {
		op := history.Op{Kind: history.Scan, Name: roll(max(puts.Load()-a.Int64N(2*rollNames), 0))}
		if a.oneIn(2) {
			op.Kind = history.StaleScan
		}
		slow := a.oneIn(3)
		a.try(op, func(ctx context.Context, op *history.Op) error {
			for entry, err := range rolls.Scan(ctx, a.client, keelson.ScanOptions{Prefix: op.Name, Stale: op.Kind == history.StaleScan}) {
				if err != nil {
					return err
				}
				op.Values = append(op.Values, entry.Key)
				if slow && len(op.Values)%100 == 1 {
					a.rest(100 * time.Millisecond)
				}
			}
			return nil
		})
	})
	return func(context.Context) error { return nil }, nil
}

// Stock fills a queue that nobody consumes, and counts it. Some of its jobs stay leased or delayed throughout.
func Stock(ctx context.Context, l *Load) (func(context.Context) error, error) {
	const kept = 32
	var leased []keelson.Job[string]
	for _, route := range routed("stock", kept) {
		scope, route := l.sessions[0].With(ctx), route[1:len(route)-1]
		err := errors.Join(
			stock.Push(scope, route, keelson.PushOptions{Route: route, Delay: 24 * time.Hour}).Err(),
			stock.Push(scope, route, keelson.PushOptions{Route: route}).Err())
		if err != nil {
			return nil, err
		}
		job, err := stock.Pop(ctx, l.sessions[0], keelson.PopOptions{Lease: 24 * time.Hour})
		if err != nil {
			return nil, err
		}
		leased = append(leased, job)
	}
	count := func(a *actor, leases uint64) (history.Op, request) {
		return history.Op{Kind: history.Count, Name: "stock", Expect: fmt.Sprint(kept, leases, 0)}, func(ctx context.Context, op *history.Op) error {
			info, err := stock.Describe(ctx, a.client)
			op.Number, op.Value = info.Ready, fmt.Sprint(info.Waiting, info.Leased, info.Dead)
			return err
		}
	}
	l.write(2, 40*time.Millisecond, func(a *actor) {
		a.try(history.Op{Kind: history.Shelve, Name: "stock"}, func(ctx context.Context, _ *history.Op) error {
			return stock.Push(a.client.With(ctx), "", keelson.PushOptions{Route: a.token()}).Err()
		})
	})
	l.write(3, 40*time.Millisecond, func(a *actor) { a.try(count(a, kept)) })
	return func(ctx context.Context) error {
		for _, job := range leased {
			if err := job.Ack(l.sessions[0].With(ctx)); err != nil {
				return fmt.Errorf("a lease of a day did not last: %w", err)
			}
		}
		a := l.newActor()
		op, send := count(a, 0)
		return a.must(ctx, op, send)
	}, nil
}
