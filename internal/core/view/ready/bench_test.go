package ready_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/storage/store"
)

// BenchmarkLine adds and takes one item, behind a backlog that is on disk.
func BenchmarkLine(b *testing.B) {
	for _, c := range []struct{ backlog, keys int }{{0, 0}, {0, 1000}, {500_000, 0}, {500_000, 1000}} {
		b.Run(fmt.Sprintf("backlog=%d/keys=%d", c.backlog, c.keys), func(b *testing.B) {
			s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			tx, added := state.Open(s), 0
			add := func() {
				tx.Enter("default")
				var key string
				added++
				if c.keys > 0 {
					key = strconv.Itoa(added % c.keys)
				}
				line.Add(tx, 0, key, ready.Item{Subject: make([]byte, 16)})
			}
			flush := func() {
				f := s.Freeze()
				if err := f.Write(); err != nil {
					b.Fatal(err)
				}
				s.Finish(f)
			}
			for range c.backlog {
				add()
			}
			flush()
			b.ReportAllocs()
			for b.Loop() {
				add()
				line.TakeWhile(tx, 1, all)
				if added%50_000 == 0 {
					b.StopTimer() // A replica flushes in the background.
					flush()
					b.StartTimer()
				}
			}
		})
	}
}
