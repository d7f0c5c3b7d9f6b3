package clients

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// rollNames is how many keys share a prefix. They are a roll, which is what one scan reads from all partitions.
const rollNames = 400

var rolls = keelson.NewKeys[string]("roll/")

// Scans puts keys once and deletes some, and scans them, at times slowly enough for a split to come between two pages.
func Scans(_ context.Context, l *Load) (Finish, error) {
	var puts atomic.Int64
	roll := func(n int64) string { return fmt.Sprint(n/rollNames, "/") }
	l.write(4, 80*time.Millisecond, func(a *actor) {
		op := history.Op{Kind: history.PutOnce, Name: roll(puts.Add(1))}
		op.Value = op.Name + a.token()
		put := a.try(op, func(ctx context.Context, op *history.Op) error { return rolls.Put(ctx, a.client, op.Value, "") })
		op.Kind = history.DeleteOnce
		if put.Outcome == history.Done && a.oneIn(4) {
			a.rest(300 * time.Millisecond)
			a.try(op, func(ctx context.Context, op *history.Op) error { return rolls.Delete(ctx, a.client, op.Value) })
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
	return nothingToFinish, nil
}
