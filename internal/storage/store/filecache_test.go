package store

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStoresShareABoundOnOpenFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bound, stores, tables, flushes = 60, 4, 6, 5
		cache, open := NewFileCache(bound), new(atomic.Int64)
		defer cache.Close()
		valueOf := func(key []byte) []byte { return bytes.Repeat(key, separateValues) } // so that it is in a blob file
		for range stores {
			s, err := Open(countingFS{vfs.NewMem(), open}, "store", Options{FileCache: cache, Repeatable: true})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			for n := range byte(flushes) {
				for table := range byte(tables) {
					key := []byte{1 + table, n}
					s.Insert(key, valueOf(key))
				}
				mustFlush(t, s)
			}
			rows := 0
			for key, value := range s.Scan([]byte{1}, []byte{1 + tables}) {
				rows++
				if got, _ := s.Get(key); !bytes.Equal(got, valueOf(key)) || !bytes.Equal(value, got) {
					t.Errorf("the row %x has the wrong value", key)
				}
			}
			if rows != tables*flushes {
				t.Errorf("a scan found %d rows, want %d", rows, tables*flushes)
			}
			synctest.Wait() // Pebble closes files in the background.
			if open.Load() > bound {
				t.Errorf("%d files are open, want at most %d", open.Load(), bound)
			}
		}
	})
}
