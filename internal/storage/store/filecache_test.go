package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestSurveysShareTheBoundOnOpenFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bound, surveys, tables = 60, 4, 30
		fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
		s, err := Open(fs, "store", Options{Repeatable: true})
		if err != nil {
			t.Fatal(err)
		}
		for table := range byte(tables) {
			s.Insert([]byte{1 + table, 0}, []byte("value"))
		}
		mustFlush(t, s)
		want := s.Sums()
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}

		cache := NewFileCache(bound)
		var opened [surveys]*Survey
		for i := range opened {
			if opened[i], err = OpenSurvey(fs, "store", cache); err != nil {
				t.Fatal(err)
			}
			defer opened[i].Close()
		}
		cache.Close() // as when a node stops during a request
		for _, survey := range opened {
			if got, err := survey.Sums(t.Context()); err != nil || !slices.Equal(got, want) {
				t.Errorf("the sums are %v, %v, want %v", got, err, want)
			}
		}
		synctest.Wait()
		const folders = 5 * surveys // In memory, their handles stay open.
		if open, counted := fs.open.Load()+folders, cache.descriptors.held.Load(); open > bound || counted != open {
			t.Errorf("%d files are open and %d are counted, want all counted and at most %d", open, counted, bound)
		}
		if handles := cache.open.Load(); handles > bound || handles < fs.open.Load() {
			t.Errorf("%d are counted as open for reading, want %d to %d", handles, fs.open.Load(), bound)
		}
	})
}

func TestScansOfSurveysTakeTurns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cache := NewFileCache(filesPerScan / 2)
		defer cache.Close()
		end, err := cache.ScanTurn(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := cache.ScanTurn(brief); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a second scan got %v, want it to wait", err)
		}
		end()
		if _, err := cache.ScanTurn(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestAClosedFileCacheRefusesASurvey(t *testing.T) {
	t.Parallel()
	fs, cache := vfs.NewMem(), NewFileCache(60)
	s, err := Open(fs, "store", Options{FileCache: cache})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	cache.Close()
	if _, err := OpenSurvey(fs, "store", cache); err == nil || IsDamage(err) {
		t.Errorf("got %v, want an error that is no damage", err)
	}
}
