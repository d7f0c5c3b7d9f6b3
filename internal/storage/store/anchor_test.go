package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// The list of runs is such a table, since it has the newest first.
func TestATableThatGrowsAtItsStartKeepsItsOlderFiles(t *testing.T) {
	t.Parallel()
	s := memory(t)
	const flushes = 3*compactionDepth + 2
	for n := range flushes {
		s.Insert(numbered(flushes-n), nil)
		mustFlush(t, s)
		awaitCompactions(s)
	}
	levels, err := s.disk.db.SSTables(pebble.WithKeyRangeFilter([]byte{1}, []byte{2}))
	succeed(t, err)
	if flushed, compacted := len(levels[0]), len(slices.Concat(levels[1:]...)); flushed > compactionDepth || compacted < 2 {
		t.Errorf("%d files wait for a compaction, and the compactions have left %d", flushed, compacted)
	}
}
