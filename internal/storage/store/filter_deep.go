package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// maxDeepFilterKeys is where a file's filter gets much larger than the block that it would spare.
const maxDeepFilterKeys = 1 << 15

// deepFilters is Pebble's policy below level 0. A file with many keys of a table that has its own filter does without, since few
// absent keys get that far, and all such filters would not fit the block cache.
type deepFilters struct {
	pebble.FilterPolicy
	own *filters
}

func (p deepFilters) NewWriter(of pebble.FilterType) pebble.FilterWriter {
	return &deepFilterWriter{FilterWriter: p.FilterPolicy.NewWriter(of), own: p.own}
}

type deepFilterWriter struct {
	pebble.FilterWriter
	own     *filters
	keys    int
	without bool
}

func (w *deepFilterWriter) AddKey(key []byte) {
	if w.keys++; w.keys == maxDeepFilterKeys {
		w.without = key[0] != ownTable && w.own.of[key[0]].Load() != nil
	}
	if !w.without {
		w.FilterWriter.AddKey(key)
	}
}

func (w *deepFilterWriter) Finish(to []byte) []byte {
	if !w.without {
		return w.FilterWriter.Finish(to)
	}
	// A writer cannot decline. So this is a Bloom filter in Pebble's form with all bits set: one line of a byte, one probe, and the count of lines.
	return append(to, 0xFF, 1, 1, 0, 0, 0)
}
