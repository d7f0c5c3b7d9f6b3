package store

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A clone takes over what its source knows of their common files. To learn that again takes seconds of reads, for which half of
// a partition's keys would wait. No answer depends on any of it. journal/design/warm-splits.md has the measurements.

// maxInheritedFlushBytes is the largest flush whose rows are put into a clone's row cache. The rows of a small one are the busiest.
const maxInheritedFlushBytes = 4 << 20

// tableLegacy is what a clone gets of one table. It describes the files as they will be once they have the unflushed rows.
type tableLegacy struct {
	id       byte
	gaps     gaps
	excerpts excerpts
	// filter lacks the unflushed keys. It may be nil.
	filter *pieceIndex
	// scannedAt is where the last scan of its files ended, if there was one.
	scannedAt []byte
}

func (s *Store) legacyOf(id byte, t *table) *tableLegacy {
	l := &tableLegacy{id: id, gaps: gaps{slices.Clone(t.gaps.list), t.gaps.clock}, scannedAt: bytes.Clone(t.files.emptySince)}
	l.gaps.reopenAround(t.active)
	for _, e := range t.excerpts {
		if e.come {
			p := t.withLayer(t.frozen, e.from, &e.page, s.maxFollowedExcerpt())
			l.excerpts = append(l.excerpts, &excerpt{from: e.from, wanted: true, page: t.withLayer(t.active, e.from, &p, s.maxFollowedExcerpt())})
		}
	}
	if t.filter != nil {
		l.filter = t.filter.index.Load()
	}
	return l
}

// mayInheritCatalog is false while a purge takes rows from the catalog. Only the running flush can then make it differ
// from the checkpoint's, and the clone writes all of that flush's rows again.
func (s *Store) mayInheritCatalog() bool {
	id := s.disk.catalog.id.Load()
	return id != nil && !slices.ContainsFunc(s.disk.purger.following(&s.kept), func(p purge) bool { return p.table == id.table && p.isPending() })
}

// inheritShelf comes before the disk's first write.
func (d *disk) inheritShelf(c *Clone) {
	if d.catalog.id.Load() == nil { // The source's first segment is that of the running flush.
		return
	}
	indexes := map[string]fileIndex{}
	for _, file := range c.disk.segments.filesOf(shelfTable) {
		if path, index := file.directory.lend(); index.bounds != nil {
			indexes[c.disk.fs.PathBase(path)] = index
		}
	}
	d.eachMissingDirectory(d.guard.working, func(y *directory, name string) {
		if index, known := indexes[name]; known {
			y.load(d, name, index.as)
		}
	})
	if c.catalogHolds {
		d.sideBySide(catalogShards, shardCopiers, func(i int) { d.catalog.shards[i].copy(&c.disk.catalog.shards[i], d.catalog.budget) })
	}
}

const shardCopiers = 4

// copy leaves the shard away if the other is, or if there is no room for both.
func (s *catalogShard) copy(from *catalogShard, budget *CatalogBudget) {
	from.mu.Lock()
	defer from.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if from.away {
		s.need = from.need
	} else if s.need = from.bytes(); budget.take(s.need, budget.forShards()) {
		s.away, s.entries = false, entries{slices.Clone(from.slots), from.count}
	}
}

// borrowedFilter stands in for a clone's filter until that is loaded. Its source may still add keys to files, but takes none away.
type borrowedFilter struct {
	files     *pieceIndex
	unflushed piece
}

func (b *borrowedFilter) probe(mark uint32, key []byte) probe {
	if !b.unflushed.place(mark).lacks() {
		return probe{}
	}
	return b.files.find(key).place(mark)
}

func (c *Clone) borrowFilter(l *tableLegacy) *borrowedFilter {
	rows := c.unflushedRows(l.id)
	b := &borrowedFilter{files: l.filter, unflushed: piece{words: newWords(len(rows), 1)}}
	for _, r := range rows {
		b.unflushed.add(fingerprint(xxhash.Sum64(r.key())))
	}
	return b
}

// unflushedRows needs the parts sorted.
func (c *Clone) unflushedRows(table byte) (rows []*row) {
	for _, f := range c.unflushed {
		for _, p := range f.parts {
			if p.table == table {
				rows = append(rows, p.rows...)
			}
		}
	}
	return rows
}

// inheritTables comes after the unflushed rows have been written, and before the filters are loaded.
func (s *Store) inheritTables(c *Clone) {
	for _, l := range c.tables {
		if f := s.disk.filters.of[l.id].Load(); f != nil && l.filter != nil {
			f.borrowed.Store(c.borrowFilter(l))
		}
		t := s.table(tableStart(int(l.id)))
		t.gaps, t.excerpts = l.gaps, l.excerpts
		for _, e := range t.excerpts {
			s.settleExcerpt(e)
		}
	}
	for _, f := range c.unflushed {
		for _, p := range f.parts {
			if t := s.tables[p.table]; !p.shape.hasSeries() && (t.cached || f.size <= maxInheritedFlushBytes) {
				t.cached = true
				for _, r := range p.rows {
					t.cache.follow(xxhash.Sum64(r.key()), r, !r.archived && f.size <= maxInheritedFlushBytes)
				}
			}
		}
	}
}
