package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	registers = pairs(names(record.Registers, 12))
	counters  = names(record.Counters, 4)
)

// pairs puts two keys on each route, so that a read of one says how old a read of the other may be.
func pairs(routes []string) (all []string) {
	for _, route := range routes {
		all = append(all, route+"a", route+"b")
	}
	return all
}

func (l *Load) startKeys(ctx context.Context) error {
	for _, poll := range []poller{pollSDK, pollSDK, pollHTTP} {
		if err := l.startWatcher(ctx, poll); err != nil {
			return err
		}
	}
	l.repeat(l.writers, 12, 20*time.Millisecond, useARegister)
	l.repeat(l.writers, 6, 30*time.Millisecond, func(a *actor) { a.do(newEntry(a)) })
	l.repeat(l.writers, 2, 500*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Scan, Name: record.Registers})
		a.do(record.Op{Kind: record.Scan, Name: fmt.Sprint(record.Entries, a.IntN(10))})
	})
	l.repeat(l.writers, 4, 40*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Add, Name: a.pick(counters), Key: sharedKey()})
	})
	l.repeat(l.writers, 6, 0, watchAKeyExpire)
	l.repeat(l.writers, 2, 60*time.Millisecond, func(a *actor) {
		if put := a.do(record.Op{Kind: record.Put, Name: record.Deleted + a.unique(), Value: a.unique()}); put.Outcome == record.OK {
			a.do(record.Op{Kind: record.Delete, Name: put.Name})
		}
	})
	l.repeat(l.writers, 3, 60*time.Millisecond, takeOrGiveASeat)
	l.repeat(l.writers, 1, 100*time.Millisecond, misuse)
	return nil
}

func newEntry(a *actor) record.Op {
	value := a.unique()
	return record.Op{Kind: record.Put, Name: fmt.Sprint(record.Entries, a.IntN(10), "/", value), Value: value}
}

func useARegister(a *actor) {
	key := a.pick(registers)
	switch a.IntN(4) {
	case 0:
		a.do(record.Op{Kind: record.Put, Name: key, Value: a.unique()})
	case 1:
		if got := a.do(record.Op{Kind: record.Get, Name: key}); got.Value != "" {
			a.do(record.Op{Kind: record.Swap, Name: key, Key: got.Value, Value: a.unique()})
		}
	case 2:
		a.do(record.Op{Kind: record.Get, Name: key})
	}
	a.do(record.Op{Kind: record.StaleGet, Name: key[:len(key)-1] + a.pick([]string{"a", "b"})})
}

func takeOrGiveASeat(a *actor) {
	delta := 2*a.Int64N(2) - 1
	a.try(record.Op{Kind: record.Guarded, Name: record.Guard, Value: fmt.Sprint(delta)}, a.patience(), func(ctx context.Context, op *record.Op) (err error) {
		op.Number, err = numbers.AddWithin(ctx, a.sdk, op.Name, delta, 0, record.Seats)
		return err
	})
}

func watchAKeyExpire(a *actor) {
	key := record.Expiring + a.unique()
	a.do(record.Op{Kind: record.Put, Name: key, Value: key, Span: time.Second})
	for range 8 {
		time.Sleep(a.upTo(300 * time.Millisecond))
		a.do(record.Op{Kind: record.Get, Name: key})
	}
}

// poller adds the registers' changes after a cursor to op, and returns the next cursor, also with an
// error. Without a cursor it only gets the first.
type poller func(ctx context.Context, a *actor, op *record.Op, cursor string) (string, error)

// pollSDK makes a new Watch each time, to resume from a cursor as often as can be.
func pollSDK(ctx context.Context, a *actor, op *record.Op, cursor string) (string, error) {
	watch, err := keys.Watch(ctx, a.sdk, keelson.WatchOptions{Prefix: record.Registers, Cursor: cursor})
	if err != nil {
		return cursor, err
	} else if cursor == "" {
		return watch.Cursor(), nil
	}
	for change, failure := range watch.Changes(ctx) {
		if err = failure; err != nil {
			break
		}
		op.Items = append(op.Items, record.Item{Name: change.Key, Value: change.Value, Number: int64(change.Version)})
		if a.IntN(30) == 0 {
			break
		}
	}
	return watch.Cursor(), err
}

func pollHTTP(ctx context.Context, a *actor, op *record.Op, cursor string) (string, error) {
	r, err := a.web.call(ctx, op, "Keys/Poll", object{"key": record.Registers, "prefix": true, "cursor": cursor, "waitMs": 100})
	if err != nil {
		return cursor, err
	}
	for _, change := range r.Changes {
		op.Items = append(op.Items, change.Key.whole.asKey())
	}
	return r.Cursor, nil
}

func (l *Load) startWatcher(ctx context.Context, poll poller) error {
	a := l.newActor(false)
	cursor, err := poll(ctx, a, &record.Op{}, "")
	if err != nil {
		return err
	}
	var seen sync.Map // each key's latest version
	l.readers.Go(func() {
		for l.readers.ctx.Err() == nil {
			op := a.try(record.Op{Kind: record.Watch}, time.Second, func(ctx context.Context, op *record.Op) (err error) {
				cursor, err = poll(ctx, a, op, cursor)
				return err
			})
			for _, change := range op.Items {
				seen.Store(change.Name, uint64(change.Number))
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	l.behind = append(l.behind, func(ctx context.Context) error {
		for entry, err := range keys.Scan(ctx, a.sdk, keelson.ScanOptions{Prefix: record.Registers}) {
			if err != nil {
				return err
			} else if version, _ := seen.Load(entry.Key); version != entry.Version {
				return fmt.Errorf("the watcher %s has %s at version %v, and not %d", a.name, entry.Key, version, entry.Version)
			}
		}
		return nil
	})
	return nil
}
