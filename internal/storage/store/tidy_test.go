package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnIdleStoreFreesTheRoomOfValuesThatWereDeleted(t *testing.T) {
	const values, size = 1024, 16 << 10
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			fs, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
			open := func(tidyAfter time.Duration) *Store {
				s, err := Open(fs, "store", Options{tidyAfter: tidyAfter})
				must(err)
				return s
			}
			s := open(map[bool]time.Duration{false: time.Millisecond, true: time.Hour}[restarts])
			defer func() { must(s.Close()) }()
			for i := range values {
				value := make([]byte, size)
				_, _ = random.Read(value) // never fails
				s.Put(numbered(i), value)
			}
			s.Put(numbered(values), []byte("kept"))
			mustFlush(t, s)
			for i := range values {
				s.Delete(numbered(i))
			}
			mustFlush(t, s)
			if restarts {
				must(s.Close())
				s = open(time.Millisecond)
			}
			for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
				kept := s.disk.db.Metrics().BlobFiles.LiveSize
				if kept < values*size/2 {
					break
				}
				if time.Since(began) > 10*time.Second {
					t.Fatalf("every value is deleted, and blob files still have %d bytes", kept)
				}
			}
			if value, _ := s.Get(numbered(values)); string(value) != "kept" {
				t.Fatalf("the row that was not deleted is %q", value)
			}
		})
	}
}

func TestABusyTableShedsItsTombstones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 1200
		s := open(t, vfs.NewMem(), dir)
		defer s.Close()
		key := func(n int) []byte { return append(numbered(n), make([]byte, tidyBytes/count)...) }
		for n := range count {
			s.Put(key(n), nil)
		}
		mustFlush(t, s)
		for n := range count {
			s.Delete(key(n))
		}
		for n := range 4 {
			s.Put(key(n), nil)
			mustFlush(t, s)
			time.Sleep(defaultTidyAfter * 2 / 5)
		}
		if s.disk.measure(); s.Bytes() > 10*count {
			t.Errorf("4 rows take %d bytes", s.Bytes())
		}
	})
}
