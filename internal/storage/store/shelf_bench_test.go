package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var sleepers = flag.Int("sleepers", 100_000, "the rows of BenchmarkWaking")

func sleeperKey(n int) []byte {
	mixed := uint64(n) * 0x9E3779B97F4A7C15
	return binary.BigEndian.AppendUint16(fmt.Appendf([]byte{runsTable}, "default\x00truck-%05d/%08d\x00", mixed>>48, n), uint16(mixed>>20&1023))
}

// BenchmarkWaking gets rows at random from files that the system has cached, and the block cache has not.
func BenchmarkWaking(b *testing.B) {
	for _, how := range []string{"rows", "shelf", "locators", "bare"} {
		b.Run(how, func(b *testing.B) {
			dir, counters, blocks := b.TempDir(), new(Counters), pebble.NewCache(int64(4**sleepers))
			defer blocks.Unref()
			opts := Options{ReadAtRandom: []byte{runsTable}, Counters: counters, BlockCache: blocks, Catalogs: NewCatalogBudget(1 << 30)}
			fillWithSleepers(dir, opts, how != "rows")
			if room, isShort := map[string]int{"locators": 3 * *sleepers / 2, "bare": 0}[how]; isShort {
				opts.Catalogs = NewCatalogBudget(room)
			}
			began := time.Now()
			s, err := Open(vfs.Default, dir, opts)
			must(err)
			defer s.Close()
			for s.disk.catalog.loader.isRunning() {
				time.Sleep(time.Millisecond)
			}
			loading, reads, bytes := time.Since(began), counters.Scattered.Reads.Load(), counters.Scattered.Bytes.Load()
			for b.Loop() {
				if _, ok := s.Get(sleeperKey(rand.IntN(*sleepers))); !ok {
					b.Fatal("a row is missing")
				}
			}
			b.ReportMetric(float64(counters.Scattered.Reads.Load()-reads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(counters.Scattered.Bytes.Load()-bytes)/float64(b.N), "read-B/op")
			b.ReportMetric(float64(counters.Tables[runsTable].CompactedBytes.Load()+counters.Tables[ownTable].CompactedBytes.Load())/float64(*sleepers), "compacted-B/row")
			b.ReportMetric(float64(s.Bytes())/float64(*sleepers), "disk-B/row")
			b.ReportMetric(float64(opts.Catalogs.Used())/float64(*sleepers), "memory-B/row")
			b.ReportMetric(float64(loading.Milliseconds()), "load-ms")
		})
	}
}

func (l *loader) isRunning() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running
}

func fillWithSleepers(dir string, opts Options, shelved bool) {
	s, err := Open(vfs.Default, dir, opts)
	must(err)
	defer s.Close()
	if shelved {
		s.Shelve(runsTable)
	}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 500)
	for n := range *sleepers {
		_, _ = random.Read(value[:340]) // never fails
		if s.Insert(sleeperKey(n), value); s.Dirty() > 16<<20 || n == *sleepers-1 {
			must(flush(s))
			s.Recycle()
		}
	}
	for time.Sleep(100 * time.Millisecond); s.Compacting(); {
		time.Sleep(100 * time.Millisecond)
	}
}
