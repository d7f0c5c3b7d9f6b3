package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The same calls must mean the same on their own and in a transaction.
func TestKeyOperationsInEitherScope(t *testing.T) {
	f := newFixture(t, threePartitions)
	for name, within := range map[string]func(func(keelson.Scope)){
		"direct": func(fn func(keelson.Scope)) { fn(f.now) },
		"tx": func(fn func(keelson.Scope)) {
			f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { fn(tx); return nil }))
		},
	} {
		numbers, texts := keelson.NewKeys[int]("{"+name+"}/"), keelson.NewKeys[string]("{"+name+"}/")
		f.ok(numbers.Put(f.now, "old", 10))
		old, err := numbers.Lookup(f.now, "old")
		f.ok(err)
		within(func(s keelson.Scope) {
			f.fails(errorOf(numbers.Get(s, "a")), keelson.ErrNotFound, keelson.ErrNotApplied)
			f.gives(keelson.Entry[int]{Key: "a"})(numbers.Lookup(s, "a"))
			f.ok(numbers.Create(s, "a", 1))
			f.fails(numbers.Create(s, "a", 2), keelson.ErrConflict)
			f.fails(numbers.SwapValue(s, "a", 2, 3).Err(), keelson.ErrConflict)
			f.ok(numbers.SwapValue(s, "a", 1, 3).Err())
			f.ok(numbers.Add(s, "a", 4).Err())
			f.gives(7)(numbers.Get(s, "a"))

			f.fails(numbers.Swap(s, "old", old.Version+1, 0).Err(), keelson.ErrConflict)
			f.ok(numbers.Swap(s, "old", old.Version, 11).Err())
			f.fails(numbers.DeleteVersion(s, "old", old.Version), keelson.ErrConflict)
			f.ok(numbers.Delete(s, "old"))
			f.ok(numbers.Add(s, "old", -1).Err())

			f.fails(texts.SwapValue(s, "empty", "", "x").Err(), keelson.ErrConflict)
			f.ok(texts.Put(s, "empty", "y"))
			f.fails(texts.SwapValue(s, "empty", "", "x").Err(), keelson.ErrConflict)
			f.ok(texts.Put(s, "empty", ""))
			f.ok(texts.SwapValue(s, "empty", "", "x").Err())
		})
		f.gives([]string{"a=7", "empty=x", "old=-1"})(gathered(texts.Scan(f.ctx, f.client, keelson.ScanOptions{Stale: true}),
			func(e keelson.Entry[string]) string { return e.Key + "=" + e.Value }))
	}
}

func TestBoundsIdempotencyKeysAndNamespaces(t *testing.T) {
	f := newFixture(t, threePartitions)
	seats := keelson.NewKeys[int]("")
	f.gives(int64(5))(seats.Add(f.now.Once("delivery"), "seats", 5).Get())
	f.gives(int64(5))(seats.Add(f.in("").now.Once("delivery"), "seats", 5).Get())
	f.fails(seats.Add(f.now.Once("delivery"), "seats", 6).Err(), keelson.ErrIdempotencyMismatch)
	f.fails(seats.AddWithin(f.now, "seats", -6, 0, math.MaxInt64).Err(), keelson.ErrOutOfBounds, keelson.ErrNotApplied)
	f.gives(5)(seats.Get(f.now.Stale(), "seats"))
	f.fails(errorOf(seats.Get(f.in("other").now, "seats")), keelson.ErrNotFound)
}

func TestBadInputIsRefusedAndSaysWhy(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	texts := keelson.NewKeys[string]("")
	f.fails(texts.Put(f.now, "", "x"), keelson.ErrInvalid, keelson.ErrNotApplied)
	f.fails(texts.Put(f.now, "a\x00b", "x"), keelson.ErrInvalid)
	f.fails(texts.Put(f.now, "a", strings.Repeat("x", 1<<20+1)), keelson.ErrTooLarge)
	f.fails(texts.WithTTL(-time.Nanosecond).Put(f.now, "a", "x"), keelson.ErrInvalid)
	f.fails(keelson.NewKeys[func()]("").Put(f.now, "a", func() {}), keelson.ErrInvalid)
	f.fails(keelson.NewStreams[[]byte]("").Append(f.now, "s", make([]byte, 1<<20), make([]byte, 1<<20),
		make([]byte, 1<<20), make([]byte, 1<<20)).Err(), keelson.ErrTooLarge)
	f.fails(keelson.Lease("forged").Ack(f.now), keelson.ErrInvalid)
	f.ok(texts.Put(f.now, "a", "x"))
	if _, err := keelson.NewKeys[int]("").Get(f.now, "a"); err == nil || !strings.Contains(err.Error(), `key "a": "x" is not a int`) {
		t.Errorf("reading text as a number: %v", err)
	}
}

func TestAWatchSeesPutsDeletesAndExpiriesAndResumes(t *testing.T) {
	f := newFixture(t, threePartitions)
	rooms := keelson.NewKeys[int]("rooms/")
	f.ok(rooms.Put(f.now, "a", 0))
	watch, err := rooms.Watch(f.ctx, f.client, keelson.WatchOptions{Key: "a"})
	f.ok(err)
	f.ok(errors.Join(rooms.Put(f.now, "ab", 9), rooms.Put(f.now, "a", 1), rooms.Delete(f.now, "a"), rooms.WithTTL(time.Millisecond).Put(f.now, "a", 2)))
	for _, want := range []string{"a 1 false", "a 0 true", "a 2 false", "a 0 true"} {
		for change, err := range watch.Changes(f.ctx) {
			f.gives(want)(fmt.Sprint(change.Key, " ", change.Value, change.Deleted), err)
			break
		}
		watch, err = rooms.Watch(f.ctx, f.in("").client, keelson.WatchOptions{Key: "a", Cursor: watch.Cursor()})
		f.ok(err)
	}
	ended, cancel := context.WithCancel(f.ctx)
	cancel()
	f.fails(errorOf(gathered(watch.Changes(ended), func(keelson.Change[int]) int { return 0 })), context.Canceled)
}

func TestAMinorityRefusesWritesUntilTheMajorityIsBack(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 3})
	visits := keelson.NewKeys[int]("")
	f.ok(visits.Add(f.now, "a", 1).Err())
	f.cluster.Stop(0)
	f.cluster.Stop(1)
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	refused := visits.Add(f.client.With(ctx), "a", 1).Err()
	f.fails(refused, keelson.ErrUnavailable, context.DeadlineExceeded)
	f.cluster.Restart(0)
	f.cluster.Restart(1)
	sum, err := visits.Add(f.now, "a", 1).Get()
	f.ok(err)
	if sum != 2 && errors.Is(refused, keelson.ErrNotApplied) || sum > 3 {
		t.Errorf("the sum is %d, after: %v", sum, refused)
	}
}
