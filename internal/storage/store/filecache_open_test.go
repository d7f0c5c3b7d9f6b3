//go:build open

package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheBoundOnOpenFilesCoversAllFilesOfStores(t *testing.T) {
	const bound, stores = 512 * 3 / 8, 32
	openFiles := func() int {
		all, err := os.ReadDir("/dev/fd")
		if err != nil {
			t.Skip(err)
		}
		return len(all)
	}
	cache, before := NewFileCache(bound), openFiles()
	defer cache.Close()
	for range stores {
		s, err := Open(vfs.Default, t.TempDir(), Options{FileCache: cache, Repeatable: true})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
	}
	if open := openFiles() - before; open > bound {
		t.Errorf("%d empty stores have %d files open, want at most %d", stores, open, bound)
	}
}
