package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"keelson.dev/keelson/internal/storage/scrub"
)

// Parts lists the files of a store that is on a disk. Their checks use none of Pebble's caches.
func (s *Store) Parts() []scrub.Part {
	d := s.disk
	parts := []scrub.Part{{
		Name:   d.fs.PathJoin(d.dir, "MANIFEST"),
		Check:  d.verifyManifest,
		Needed: func() bool { return true },
	}}
	live := d.liveFiles()
	for _, name := range slices.Sorted(maps.Keys(live)) {
		path := d.fs.PathJoin(d.dir, name)
		parts = append(parts, scrub.Part{
			Name:  path,
			Check: func(fs vfs.FS) error { return s.VerifyFile(fs, path) },
			Needed: func() bool {
				if live[name] { // No file comes back, so one listing does for all that had gone by then.
					live = d.liveFiles()
				}
				return live[name]
			},
		})
	}
	return parts
}

// VerifyFile checks every block of a file that HoldsRows. Any goroutine may call it, even once the store is closed.
func (s *Store) VerifyFile(fs vfs.FS, path string) error {
	if strings.HasSuffix(path, blobSuffix) {
		return verifyBlobFile(fs, path)
	}
	return s.disk.verifyTable(fs, path)
}

// liveFiles names the tables and blob files. The folder also has some that are half written, or about to be deleted.
func (d *disk) liveFiles(filter ...pebble.SSTablesOption) map[string]bool {
	levels, err := d.db.SSTables(filter...)
	must(err) // It reads nothing.
	names, blobs := map[string]bool{}, d.blobFiles()
	for _, table := range slices.Concat(levels...) {
		for _, name := range namesOf(table, blobs) {
			names[name] = true
		}
	}
	return names
}

func namesOf(table pebble.SSTableInfo, blobs map[uint64]blobFile) []string {
	names := []string{table.BackingSSTNum.String() + tableSuffix}
	for _, id := range table.GetBlobReferenceFiles() {
		if file, live := blobs[uint64(id)]; live {
			names = append(names, file.name)
		}
	}
	return names
}

// verifyManifest can fail by mistake if the manifest is replaced meanwhile, so a failure must be confirmed.
func (d *disk) verifyManifest(fs vfs.FS) error {
	synced, end := d.late.manifestSynced.Load(), d.late.manifestEnd.Load()
	name, err := atomicfs.ReadMarker(fs, d.dir, "manifest")
	if err != nil {
		return err
	}
	if name == "" {
		return fmt.Errorf("%w: no marker names a manifest", ErrDamaged)
	}
	f, err := fs.Open(fs.PathJoin(d.dir, name))
	if err != nil {
		return err
	}
	defer f.Close()
	var read int64
	for records := pebblerecord.NewReader(io.NewSectionReader(f, 0, math.MaxInt64), 0); err == nil; {
		var r io.Reader
		if r, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err == nil {
			read = records.Offset()
		}
	}
	switch ended := errors.Is(err, io.EOF) || errors.Is(err, pebblerecord.ErrUnexpectedEOF); {
	case ended && end != nil && end.name == name && read < end.bytes:
		return fmt.Errorf("%w: it has %d of the %d bytes that were synced", errShortManifest, read, end.bytes)
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, pebblerecord.ErrUnexpectedEOF) && d.late.manifestWrites.Load() != synced:
		return nil // The last record was being written, and a disk may stall in the middle of one.
	case pebblerecord.IsInvalidRecord(err):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// verifyBlobFile reads every block. Pebble has no call for that, so this decodes the file's index: a count
// of four bytes, and then two columns, of which the second has the offset of each block and of the end.
func verifyBlobFile(fs vfs.FS, path string) error {
	const indexHeaderSize, offsetsColumn = 4, 1
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return err
	}
	ctx := context.Background()
	file, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := file.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), indexHeaderSize)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		start, end := offsets.At(i), offsets.At(i+1)
		values, err := file.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Offset: start, Length: end - start - block.TrailerLen})
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
