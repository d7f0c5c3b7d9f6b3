package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFlushLargerThanTheBlockCacheLeavesItsBlocks(t *testing.T) {
	t.Parallel()
	cache := pebble.NewCache(512 << 10)
	defer cache.Unref()
	s, err := Open(vfs.NewMem(), "store", Options{BlockCache: cache, Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	key := []byte("a row")
	s.Put(key, make([]byte, 500))
	mustFlush(t, s)
	s.Get(key)
	s.Put([]byte("large"), make([]byte, 600<<10))
	mustFlush(t, s)
	before := cache.Metrics().Misses
	if s.Get(key); cache.Metrics().Misses != before {
		t.Errorf("%d blocks were read again", cache.Metrics().Misses-before)
	}
}
