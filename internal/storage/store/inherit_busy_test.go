package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

const (
	busyStoreSlots, busyKeys     = 64, 3000
	busyIDsTable, busyIndexTable = runsTable + 1, runsTable + 2
)

// busyStore is used as a replica uses one: its flushes, fetches, purges and clones go on beside its reads and writes.
type busyStore struct {
	*Store
	t      *testing.T
	random *rand.Rand
	want   rows
	slots  Slots
	// running gives its result to written.
	running *Flush
	written chan error
}

func (b *busyStore) anyKey(table byte) []byte {
	n := b.random.IntN(busyKeys)
	slot := b.slots.From + uint16(n)%(b.slots.End-b.slots.From)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16([]byte{table}, uint16(n)), slot)
}

func (b *busyStore) get(key []byte) (exists bool) {
	b.t.Helper()
	want, exists := b.want[string(key)]
	if got, ok := b.Get(key); ok != exists || string(got) != want {
		b.t.Fatalf("key %x has %x, %v, and should have %x, %v", key, got, ok, want, exists)
	}
	return exists
}

func (b *busyStore) scan(from, to []byte) {
	b.t.Helper()
	got, want := rows{}, maps.Clone(b.want)
	for key, value := range b.Scan(from, to) {
		got[string(key)] = string(value)
	}
	maps.DeleteFunc(want, func(key, _ string) bool { return key < string(from) || key >= string(to) })
	if !maps.Equal(got, want) {
		b.t.Fatalf("a scan of [%x, %x) gives %d rows, which are not the %d that it should", from, to, len(got), len(want))
	}
}

func (b *busyStore) work(steps int) {
	b.t.Helper()
	b.Shelve(runsTable)
	for range steps {
		key := b.anyKey(runsTable + byte(b.random.IntN(3)))
		exists, value := b.get(key), noise(b.random.Int(), 1+b.random.IntN(120))
		switch n := b.random.IntN(400); {
		case n == 0:
			from := b.anyKey(busyIndexTable)
			b.WantExcerpts(from[:1], from, from, 100)
			b.scan(from, []byte{from[0], from[1] + 1})
		case n == 1: // This leaves a gap.
			from, to := []byte{busyIndexTable, key[1]}, []byte{busyIndexTable, key[1] + 1}
			for key := range b.want {
				if key >= string(from) && key < string(to) {
					b.Delete([]byte(key))
					delete(b.want, key)
				}
			}
			b.scan(from, to)
		case n < 100:
			b.Delete(key)
			delete(b.want, string(key))
		case n < 300 && exists:
			b.Put(key, value)
			b.want[string(key)] = string(value)
		case n < 300:
			b.Insert(key, value)
			b.want[string(key)] = string(value)
		}
		for b.Recycle(); b.Wants(); {
			f := b.StartFetch()
			f.Read()
			f.Finish()
		}
	}
}

func (b *busyStore) startFlush() {
	b.endFlush()
	f, delay := b.Freeze(), time.Duration(b.random.IntN(3000))*time.Microsecond
	b.running, b.written = f, make(chan error, 1)
	b.Hurry()
	time.AfterFunc(delay, func() { b.written <- f.Write() })
}

func (b *busyStore) endFlush() {
	if b.running != nil {
		succeed(b.t, <-b.written)
		b.Finish(b.running)
		b.running = nil
	}
}

func (b *busyStore) keep(slots Slots) {
	b.slots = slots
	for table := byte(runsTable); table <= busyIndexTable; table++ {
		b.Shed(table, slots)
	}
	maps.DeleteFunc(b.want, func(key, _ string) bool { return slots.Excludes([]byte(key)) })
}

func (b *busyStore) checkAll() {
	b.t.Helper()
	for _, key := range slices.Sorted(maps.Keys(b.want)) {
		b.get([]byte(key))
	}
	b.scan(tableStart(runsTable), tableStart(busyIndexTable+1))
}

func (b *busyStore) split(fs vfs.FS, dir string, opts Options) *busyStore {
	clone, opened := b.Clone(), make(chan error)
	child := &busyStore{t: b.t, random: b.random, want: maps.Clone(b.want)}
	go func() {
		var syncs durable.Batch
		err := errors.Join(clone.Checkpoint(dir, &syncs), syncs.Sync())
		if err == nil {
			child.Store, err = clone.Open(fs, dir, opts)
		}
		opened <- err
	}()
	all, middle := b.slots, (b.slots.From+b.slots.End)/2
	b.keep(Slots{all.From, middle})
	b.work(b.random.IntN(300))
	b.endFlush()
	succeed(b.t, <-opened)
	child.keep(Slots{middle, all.End})
	return child
}

// A repeatable store, such as the simulator's, has no goroutines of its own, and so meets none of these races.
func TestClonesOfBusyStoresAnswerRightly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs := struct{ vfs.FS }{vfs.NewMem()} // A store that knows its files to be in memory opens none ahead.
			random := rand.New(rand.NewPCG(seed, 0))
			tidyAfter := []time.Duration{time.Millisecond, time.Hour}[seed%2]
			opts := Options{
				RowCache: NewRowCache(256 << 10), Catalogs: NewCatalogBudget(8 << 10 << random.IntN(8)), Filters: NewFilterBudget(1 << 10 << random.IntN(8)),
				Strict: true, MinSegmentBytes: 1 << random.IntN(13), FilterPieceKeys: 64, tidyAfter: tidyAfter,
			}
			first, err := Open(fs, dir, opts)
			succeed(t, err)
			all := []*busyStore{{Store: first, t: t, random: random, want: rows{}, slots: Slots{0, busyStoreSlots}}}
			defer func() {
				for _, b := range all {
					b.endFlush()
					succeed(t, b.Close())
				}
				expectCount(t, "bytes of catalogs", uint64(opts.Catalogs.Used()), 0)
				expectCount(t, "bytes of filters", uint64(opts.Filters.Bytes()), 0)
			}()
			for n := range 6 {
				b := all[max(len(all)-1-random.IntN(2), 0)]
				for range random.IntN(5) {
					b.work(random.IntN(1500))
					b.startFlush()
				}
				b.work(random.IntN(200))
				child := b.split(fs, fmt.Sprint("clone", n, "/state"), opts)
				all = append(all, child)
				b.startFlush()
				child.checkAll()
				child.work(200)
			}
			for _, b := range all {
				b.startFlush()
				b.endFlush()
				b.checkAll()
				succeed(t, b.Err())
			}
		})
	}
}
