package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// Few keys are in use at a time, so that requests contend. They are replaced after keyTurns,
	// since the search for a linearization takes memory by the square of a key's history.
	liveKeys = 6
	keyTurns = 3000
	// sealPrefix begins the last value of a key or stream, at which its readers stop.
	sealPrefix = "end of "

	registerPrefix = "register/"
)

var (
	registers = keelson.NewKeys[string](registerPrefix)
	counters  = keelson.NewCounters("counter/")
	loans     = keelson.NewKeys[string]("loan/")
)

// Keys reads, writes, swaps and deletes a few keys, also over plain HTTP, and watches them.
func Keys(ctx context.Context, l *Load) (Finish, error) {
	var turns, unsealed atomic.Int64 // unsealed is how many keys there are, once that is known
	var watchers []Finish
	for range 2 {
		watch, err := registers.Watch(ctx, l.sessions[0], keelson.WatchOptions{})
		if err != nil {
			return nil, err
		}
		watchers = append(watchers, l.read("a watch", func(a *actor) error { return a.watch(watch.Cursor(), &unsealed) }))
	}
	next := func(a *actor) string { return fmt.Sprint(turns.Add(1)/keyTurns*liveKeys + a.Int64N(liveKeys)) }
	l.write(4*len(l.sessions), 20*time.Millisecond, func(a *actor) { a.useKey(next(a)) })
	for range webSessions {
		w := l.newWebSession()
		l.write(1, 20*time.Millisecond, func(a *actor) { w.useKey(next(a)) })
	}
	return func(ctx context.Context) error {
		unsealed.Store((turns.Load()/keyTurns + 1) * liveKeys)
		a := l.newActor()
		for n := range unsealed.Load() {
			key := fmt.Sprint(n)
			err := errors.Join(
				a.must(ctx, history.Op{Kind: history.Get, Name: key}, a.lookup),
				a.must(ctx, history.Op{Kind: history.Put, Name: key, Value: sealPrefix + key}, a.put))
			if err != nil {
				return err
			}
		}
		return finishAll(ctx, watchers)
	}, nil
}

func (a *actor) useKey(key string) {
	write := history.Op{Kind: history.Put, Name: key, Value: a.token()}
	if a.oneIn(8) {
		write.Value = ""
	}
	switch a.IntN(4) {
	case 0:
		a.try(history.Op{Kind: history.Get, Name: key}, a.lookup)
	case 1:
		a.try(write, a.put)
	case 2:
		if read := a.try(history.Op{Kind: history.Get, Name: key}, a.lookup); read.Outcome == history.Done {
			write.Kind, write.Expect = history.Swap, read.Value
			a.try(write, a.swap(read.Number))
		}
	}
	a.try(history.Op{Kind: history.StaleGet, Name: key}, a.lookup)
}

func (a *actor) lookup(ctx context.Context, op *history.Op) error {
	entry, err := registers.Lookup(ctx, a.client, op.Name, keelson.GetOptions{Stale: op.Kind == history.StaleGet})
	op.Value, op.Number = entry.Value, entry.Version
	return err
}

func (a *actor) put(ctx context.Context, op *history.Op) error {
	if op.Value == "" {
		return registers.Delete(ctx, a.client, op.Name)
	}
	return registers.Put(ctx, a.client, op.Name, op.Value)
}

// swap uses each of the ways to write a key only if it is as it was read.
func (a *actor) swap(version uint64) request {
	return func(ctx context.Context, op *history.Op) (err error) {
		switch {
		case op.Value == "":
			err = registers.DeleteVersion(ctx, a.client, op.Name, version)
		case op.Expect == "":
			err = registers.Create(ctx, a.client, op.Name, op.Value)
		case a.oneIn(2):
			op.Number, err = registers.SwapValue(ctx, a.client, op.Name, op.Expect, op.Value)
		default:
			op.Number, err = registers.Swap(ctx, a.client, op.Name, version, op.Value)
		}
		return err
	}
}

// watch reads changes until every key is sealed. Now and then it takes its cursor to another session.
func (a *actor) watch(cursor string, keys *atomic.Int64) error {
	for sealed := map[string]bool{}; ; {
		watch, err := registers.Watch(a.ctx, a.sessions[a.IntN(len(a.sessions))], keelson.WatchOptions{Cursor: cursor})
		if err != nil {
			return err
		}
		for change, err := range watch.Changes(a.ctx) {
			if err != nil {
				return err
			}
			if !sealed[change.Key] {
				a.note(history.Op{Kind: history.Change, Client: a.id, Name: change.Key, Value: change.Value, Number: change.Version})
			}
			if strings.HasPrefix(change.Value, sealPrefix) {
				sealed[change.Key] = true
				if int64(len(sealed)) == keys.Load() {
					return nil
				}
			}
			if a.oneIn(300) {
				break
			}
		}
		cursor = watch.Cursor()
	}
}

// Counters adds to a few keys under idempotency keys, which other sessions repeat at once and later.
func Counters(_ context.Context, l *Load) (Finish, error) {
	names := []string{"a", "b", "c", "d", "e", "f", "g"}
	var rounds atomic.Int64
	l.write(len(l.sessions), 20*time.Millisecond, func(a *actor) {
		n := rounds.Add(1) / 2
		if a.oneIn(4) {
			n = a.Int64N(n + 1)
		}
		add := history.Op{Kind: history.Add, Name: names[n%int64(len(names))], Value: fmt.Sprint("add-", n)}
		a.try(add, func(ctx context.Context, op *history.Op) error {
			sum, err := counters.Add(ctx, a.client, op.Name, 1, keelson.WriteOptions{IdempotencyKey: op.Value})
			op.Number = uint64(sum)
			return err
		})
	})
	return func(ctx context.Context) error {
		return parallel.Each(names, func(name string) error {
			a := l.newActor()
			return a.must(ctx, history.Op{Kind: history.Sum, Name: name}, func(ctx context.Context, op *history.Op) error {
				entry, err := counters.Lookup(ctx, a.client, name)
				op.Number = uint64(entry.Value)
				return err
			})
		})
	}, nil
}

// Expiries puts keys with a TTL, and reads each until it is gone.
func Expiries(_ context.Context, l *Load) (Finish, error) {
	var lingering sync.Map
	l.write(8, 20*time.Millisecond, func(a *actor) {
		lend := history.Op{Kind: history.PutWithTTL, Name: a.token(), Span: time.Millisecond + a.upTo(3*time.Second)}
		lend = a.try(lend, func(ctx context.Context, op *history.Op) error {
			return loans.WithTTL(op.Span).Put(ctx, a.client, op.Name, op.Name)
		})
		if lend.Outcome != history.Done {
			return
		}
		err := wait.Until(a.ctx, func() error {
			if _, err := loans.Get(a.ctx, a.client, lend.Name); !errors.Is(err, keelson.ErrNotFound) {
				return errors.Join(err, fmt.Errorf("a key outlived its TTL: %v", lend))
			}
			a.note(history.Op{Kind: history.Expiry, Name: lend.Name})
			return nil
		})
		if err != nil {
			lingering.Store(lend.Name, err)
		}
	})
	return func(context.Context) (err error) {
		for _, failure := range lingering.Range {
			err = errors.Join(err, failure.(error))
		}
		return err
	}, nil
}

// Ballast rewrites some megabytes again and again, so that logs are cut and snapshots take a while.
// It is judged only by the replicas' digests.
func Ballast(_ context.Context, l *Load) (Finish, error) {
	l.write(2, 50*time.Millisecond, func(a *actor) {
		value := make([]byte, a.IntN(64<<10))
		rand.Read(value)
		_ = plainKeys.Put(a.ctx, a.client, fmt.Sprint("ballast/", a.IntN(512)), string(value))
	})
	return nothingToFinish, nil
}
