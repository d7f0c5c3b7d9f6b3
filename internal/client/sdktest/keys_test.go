package sdktest_test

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

func TestKeyOperations(t *testing.T) {
	f := newFixture(t, threePartitions)
	ctx, c := f.ctx, f.client
	numbers, texts := keelson.NewCounters("{t}/"), keelson.NewKeys[string]("{t}/")
	f.ok(numbers.Put(ctx, c, "old", 10))
	old, err := numbers.Lookup(ctx, c, "old")
	f.ok(err)

	f.fails(errorOf(numbers.Get(ctx, c, "a")), keelson.ErrNotFound, keelson.ErrNotApplied)
	f.gives(keelson.Entry[int64]{Key: "a"})(numbers.Lookup(ctx, c, "a"))
	f.ok(numbers.Create(ctx, c, "a", 1))
	f.fails(numbers.Create(ctx, c, "a", 2), keelson.ErrConflict)
	f.fails(errorOf(numbers.SwapValue(ctx, c, "a", 2, 3)), keelson.ErrConflict)
	f.ok(errorOf(numbers.SwapValue(ctx, c, "a", 1, 3)))
	f.ok(errorOf(numbers.Add(ctx, c, "a", 4)))
	f.gives(int64(7))(numbers.Get(ctx, c, "a"))

	f.fails(errorOf(numbers.Swap(ctx, c, "old", old.Version+1, 0)), keelson.ErrConflict)
	f.ok(errorOf(numbers.Swap(ctx, c, "old", old.Version, 11)))
	f.fails(numbers.DeleteVersion(ctx, c, "old", old.Version), keelson.ErrConflict)
	f.ok(numbers.Delete(ctx, c, "old"))
	f.ok(errorOf(numbers.Add(ctx, c, "old", -1)))

	f.fails(errorOf(texts.SwapValue(ctx, c, "empty", "", "x")), keelson.ErrConflict)
	f.ok(texts.Put(ctx, c, "empty", "y"))
	f.fails(errorOf(texts.SwapValue(ctx, c, "empty", "", "x")), keelson.ErrConflict)
	f.ok(texts.Put(ctx, c, "empty", ""))
	f.ok(errorOf(texts.SwapValue(ctx, c, "empty", "", "x")))
	f.gives([]string{"a=7", "empty=x", "old=-1"})(gathered(texts.Scan(ctx, c, keelson.ScanOptions{Stale: true}), showEntry))
}

func showEntry(e keelson.Entry[string]) string { return e.Key + "=" + e.Value }

// The twins must mean in a transaction what the requests of TestKeyOperations mean on their own.
func TestKeyOperationsInATransaction(t *testing.T) {
	f := newFixture(t, threePartitions)
	numbers, texts := keelson.NewCounters("{t}/"), keelson.NewKeys[string]("{t}/")
	f.ok(numbers.Put(f.ctx, f.client, "old", 10))
	old, err := numbers.Lookup(f.ctx, f.client, "old")
	f.ok(err)
	// A write that fails also fails its transaction, so the ones that are to fail are tried only in the first.
	for _, lose := range []bool{true, false} {
		err := f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			conflicts := func(write func() error) {
				if lose {
					f.fails(write(), keelson.ErrConflict)
				}
			}
			f.fails(errorOf(numbers.GetTx(tx, "a")), keelson.ErrNotFound, keelson.ErrNotApplied)
			f.gives(keelson.Entry[int64]{Key: "a"})(numbers.LookupTx(tx, "a"))
			f.ok(numbers.CreateTx(tx, "a", 1))
			conflicts(func() error { return numbers.CreateTx(tx, "a", 2) })
			conflicts(func() error { return errorOf(numbers.SwapValueTx(tx, "a", 2, 3)) })
			f.ok(errorOf(numbers.SwapValueTx(tx, "a", 1, 3)))
			f.ok(errorOf(numbers.AddTx(tx, "a", 4)))
			f.gives(int64(7))(numbers.GetTx(tx, "a"))

			conflicts(func() error { return errorOf(numbers.SwapTx(tx, "old", old.Version+1, 0)) })
			f.ok(errorOf(numbers.SwapTx(tx, "old", old.Version, 11)))
			conflicts(func() error { return numbers.DeleteVersionTx(tx, "old", old.Version) })
			f.ok(numbers.DeleteTx(tx, "old"))
			f.ok(errorOf(numbers.AddTx(tx, "old", -1)))

			conflicts(func() error { return errorOf(texts.SwapValueTx(tx, "empty", "", "x")) })
			f.ok(texts.PutTx(tx, "empty", "y"))
			conflicts(func() error { return errorOf(texts.SwapValueTx(tx, "empty", "", "x")) })
			f.ok(texts.PutTx(tx, "empty", ""))
			f.ok(errorOf(texts.SwapValueTx(tx, "empty", "", "x")))
			return nil
		})
		if lose {
			f.fails(err, keelson.ErrConflict)
		} else {
			f.ok(err)
		}
	}
	f.gives([]string{"a=7", "empty=x", "old=-1"})(gathered(texts.Scan(f.ctx, f.client, keelson.ScanOptions{Stale: true}), showEntry))
}

func TestBoundsIdempotencyKeysAndNamespaces(t *testing.T) {
	f := newFixture(t, threePartitions)
	seats := keelson.NewCounters("")
	f.gives(int64(5))(seats.Add(f.ctx, f.client, "seats", 5, keelson.WriteOptions{IdempotencyKey: "delivery"}))
	f.gives(int64(5))(seats.Add(f.ctx, f.in("").client, "seats", 5, keelson.WriteOptions{IdempotencyKey: "delivery"}))
	f.fails(errorOf(seats.Add(f.ctx, f.client, "seats", 6, keelson.WriteOptions{IdempotencyKey: "delivery"})), keelson.ErrIdempotencyMismatch)
	f.fails(errorOf(seats.AddWithin(f.ctx, f.client, "seats", -6, 0, math.MaxInt64)), keelson.ErrOutOfBounds, keelson.ErrNotApplied)
	f.gives(int64(5))(seats.Get(f.ctx, f.client, "seats", keelson.GetOptions{Stale: true}))
	f.fails(errorOf(seats.Get(f.ctx, f.in("other").client, "seats")), keelson.ErrNotFound)
}

func TestBadInputIsRefusedAndSaysWhy(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	texts := keelson.NewKeys[string]("")
	f.fails(texts.Put(f.ctx, f.client, "", "x"), keelson.ErrInvalid, keelson.ErrNotApplied)
	f.fails(texts.Put(f.ctx, f.client, "a\x00b", "x"), keelson.ErrInvalid)
	f.fails(texts.Put(f.ctx, f.client, "a", strings.Repeat("x", 1<<20+1)), keelson.ErrTooLarge)
	f.fails(texts.WithTTL(-time.Nanosecond).Put(f.ctx, f.client, "a", "x"), keelson.ErrInvalid)
	f.fails(keelson.NewKeys[func()]("").Put(f.ctx, f.client, "a", func() {}), keelson.ErrInvalid)
	f.fails(errorOf(keelson.NewStreams[[]byte]("").Append(f.ctx, f.client, "s", [][]byte{make([]byte, 1<<20), make([]byte, 1<<20),
		make([]byte, 1<<20), make([]byte, 1<<20)})), keelson.ErrTooLarge)
	f.fails(keelson.Lease("forged").Ack(f.ctx, f.client), keelson.ErrInvalid)
	f.ok(texts.Put(f.ctx, f.client, "a", "x"))
	if _, err := keelson.NewKeys[int]("").Get(f.ctx, f.client, "a"); err == nil || !strings.Contains(err.Error(), `key "a": "x" is not a int`) {
		t.Errorf("reading text as a number: %v", err)
	}
}

func TestAWatchSeesPutsDeletesAndExpiriesAndResumes(t *testing.T) {
	f := newFixture(t, threePartitions)
	rooms := keelson.NewKeys[int]("rooms/")
	f.ok(rooms.Put(f.ctx, f.client, "a", 0))
	watch, err := rooms.Watch(f.ctx, f.client, keelson.WatchOptions{Key: "a"})
	f.ok(err)
	f.ok(errors.Join(rooms.Put(f.ctx, f.client, "ab", 9), rooms.Put(f.ctx, f.client, "a", 1), rooms.Delete(f.ctx, f.client, "a"), rooms.WithTTL(time.Millisecond).Put(f.ctx, f.client, "a", 2)))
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
	visits := keelson.NewCounters("")
	f.ok(errorOf(visits.Add(f.ctx, f.client, "a", 1)))
	f.cluster.Stop(0)
	f.cluster.Stop(1)
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	_, refused := visits.Add(ctx, f.client, "a", 1)
	f.fails(refused, keelson.ErrUnavailable, context.DeadlineExceeded)
	f.cluster.Restart(0)
	f.cluster.Restart(1)
	sum, err := visits.Add(f.ctx, f.client, "a", 1)
	f.ok(err)
	if sum != 2 && errors.Is(refused, keelson.ErrNotApplied) || sum > 3 {
		t.Errorf("the sum is %d, after: %v", sum, refused)
	}
}

// The writers have a new key, and the worker has not got it yet.
func TestARunIsBlockedAndDoesNotFailWhenItsWorkerLacksAKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	behind, ahead := f.encoding(keyring(1)).client, f.encoding(keyring(1, 2)).client
	orders, trucks := keelson.NewQueue[string]("orders"), keelson.NewKeys[string]("trucks/")
	f.ok(errorOf(orders.Push(f.ctx, ahead, "lamps", keelson.PushOptions{Route: "depot"})))
	f.ok(trucks.Put(f.ctx, ahead, "7", "free"))

	failing, newer := keelson.NewWorkflow[string, string]("failing"), keelson.NewWorker(ahead)
	failing.Handle(newer, func(*keelson.Run, string) (string, error) { return "", errors.New("the truck is full") })
	f.background(newer.Run)

	worker := keelson.NewWorker(behind)
	for name, code := range map[string]func(*keelson.Run, string) (string, error){
		"pop": func(run *keelson.Run, _ string) (string, error) {
			popped, err := keelson.Commit(run, "take", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[string]], error) {
				return orders.PopTx(tx, keelson.PopOptions{Route: "depot"})
			})
			if err != nil {
				return "", err
			}
			job, _ := popped.Get()
			return job.Payload, nil
		},
		"message": func(run *keelson.Run, _ string) (string, error) {
			child, _ := failing.StartChild(run, "child", "child", "")
			return errorOf(child.Wait(run)).Error(), nil
		},
		"own": func(*keelson.Run, string) (string, error) { return "", keelson.ErrCodec },
		"get": func(run *keelson.Run, _ string) (string, error) {
			return keelson.Commit(run, "find", func(tx *keelson.Tx) (string, error) {
				truck, err := trucks.GetTx(tx, "7")
				if err != nil { // A read that found no leader would override this error.
					return "", keelson.Permanent(keelson.NewError("no_truck", "there is no such truck"))
				}
				return truck, nil
			})
		},
	} {
		workflow := keelson.NewWorkflow[string, string](name)
		workflow.Handle(worker, code)
		f.ok(errorOf(workflow.Start(f.ctx, behind, name, "")))
	}
	f.background(worker.Run)

	for _, id := range []string{"pop", "get", "message", "own"} {
		if info := f.blockedOrEnded(id); !info.EndedAt.IsZero() {
			t.Errorf("the run %q has %s for good: %v", id, info.Status, info.Err)
		}
	}
}

func TestATTLThatComesToZeroIsRefusedAndTheKeyStillExpires(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	holds := keelson.NewCounters("holds/")
	f.ok(holds.WithTTL(time.Hour).Put(f.ctx, f.client, "a", 1))
	over := holds.WithTTL(0)
	f.fails(over.Put(f.ctx, f.client, "a", 2), keelson.ErrInvalid, keelson.ErrNotApplied)
	f.fails(errorOf(over.SwapValue(f.ctx, f.client, "a", 1, 2)), keelson.ErrInvalid)
	f.fails(errorOf(over.Add(f.ctx, f.client, "b", 1)), keelson.ErrInvalid)
	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return over.PutTx(tx, "a", 2) }), keelson.ErrInvalid)
	entry, err := over.Lookup(f.ctx, f.client, "a")
	f.gives(true)(entry.Value == 1 && !entry.ExpiresAt.IsZero(), err)
	f.ok(over.Delete(f.ctx, f.client, "a"))
}
