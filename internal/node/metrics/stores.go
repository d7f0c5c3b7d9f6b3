package metrics

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/storage/store"
)

var schemas = view.Schemas()

// stores has no label for the partition, and leaves out what is 0, since a node may have hundreds of partitions and there are dozens of tables.
func (s series) stores(c *store.Counters) {
	for pattern, reads := range map[string]*store.FileReads{"scattered": &c.Scattered, "sequential": &c.Sequential} {
		s := s.with("pattern", pattern)
		s.counter("store_file_reads_total", reads.Reads.Load(), "Reads of the stores' files, but for those of scrubs, snapshots and backups.")
		s.counter("store_file_read_bytes_total", reads.Bytes.Load(), "The bytes of those.")
	}
	for id := range c.Tables {
		// The replica's and the store's own tables, and those of earlier formats, go by their numbers.
		s.with("table", cmp.Or(schemas[state.Table(id)].Name, fmt.Sprintf("0x%02x", id))).table(&c.Tables[id])
	}
}

func (s series) table(t *store.TableCounters) {
	for place := range t.Reads {
		for outcome := range t.Reads[place] {
			if reads := &t.Reads[place][outcome]; reads.Lookups.Load() > 0 {
				s.with("place", store.Place(place)).with("outcome", store.Outcome(outcome)).reads(reads)
			}
		}
	}
	s.ifAny("store_fetched_rows_total", &t.Fetched, "Rows that were read ahead of a loop.")
	s.ifAny("store_fetched_rows_used_total", &t.Used, "Those of them that it has needed.")
	s.ifAny("store_flushed_rows_total", &t.Flushed, "Rows that flushes have written.")
	s.ifAny("store_deleted_rows_total", &t.Deleted, "Deletions that flushes have written.")
	s.ifAny("store_flushed_bytes_total", &t.FlushedBytes, "The keys and values of those rows and deletions.")
	s.ifAny("store_compacted_bytes_total", &t.CompactedBytes, "The size of the files that were written again.")
}

func (s series) reads(r *store.ReadCounters) {
	s.ifAny("store_lookups_total", &r.Lookups, "Gets and scans that memory could not answer.")
	s.ifAny("store_rows_read_total", &r.Rows, "The rows that they gave.")
	s.ifAny("store_disk_reads_total", &r.Disk.Reads, "Their seeks and steps that the block cache could not answer.")
	s.ifAny("store_disk_read_bytes_total", &r.Disk.Bytes, "The bytes that those read.")
}

func (s series) ifAny(name string, count *atomic.Uint64, help string) {
	if n := count.Load(); n > 0 {
		s.counter(name, n, help)
	}
}
