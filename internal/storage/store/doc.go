// Package store holds one replica's state: ordered bytes, kept in memory and written back to Pebble.
//
// The Raft log is the write-ahead log, so a write need not reach the disk until the next flush,
// seconds later. By then most rows have been deleted or rewritten, and Pebble never sees them.
//
// History, which is what Append and Archive are given, goes to segments: files that no compaction touches. So do the other rows of
// the table that Shelve is given, which a catalog in memory then finds with one read.
//
// A key's first byte names its table. Table 0 is for what differs between replicas, and is left out
// of digests. Table 0xFF is the store's own.
//
// # Where to look
//
// Begin with store.go, and then flush.go.
//
//	rows in memory        table.go, layer.go, row.go; hashed.go finds them, sorted.go and bounds.go order them; sort.go is for a flush
//	reusing their memory  spares.go
//	scans                 scan.go, table.go; files.go reads Pebble
//	sparing the disk      gaps.go, filter*.go, cache.go; ahead.go, fetch.go and idle.go read off the loop
//	rows kept elsewhere   overlay.go
//	history               history.go; appended.go in memory; segment.go, locator.go, archiver.go, reader.go, collect.go on disk
//	sleeping rows         shelf.go; catalog.go and directory.go find them, catalog_saved.go saves and loads the catalog
//	splitting in two      clone.go; shed.go hides a half's rows, purge.go deletes them, and tour.go reads them first
//	undoing, comparing    savepoint.go, digest.go, sums.go
//	repeating elsewhere   notes.go
//	Pebble                disk.go, anchor.go, tuning.go, scheduler.go, turns.go, room.go, bulk.go, pace.go
//	when the disk fails   failure.go, guard.go, fs.go
//	for operators         counters.go
//	stores at rest        verify.go checks a checkpoint; survey.go reads one for a person; rewrite.go copies its live rows
package store
