package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// directory says in which block of a file of the shelf a row lies, in twelve bytes for each block. It is a copy of the file's index.
// Whatever goes wrong with it, the row is read through Pebble, which then reports any damage.
type directory struct {
	mu   sync.RWMutex
	path string
	// file is nil unless the FileCache has room for it. Otherwise each read opens it.
	file vfs.File
	// fileIndex is empty unless it is in memory.
	fileIndex
	// settled is true once it has been loaded, or never will be.
	settled bool
	// blocks is known once its index has been read.
	blocks int
}

// fileIndex never changes. Block i lies from offsets[i] to offsets[i+1], and has no position above bounds[i].
type fileIndex struct {
	bounds  []uint64
	offsets []uint32
}

// as stands in for readIndex.
func (x fileIndex) as(vfs.File) (bounds []uint64, offsets []uint32, _ error) {
	return x.bounds, x.offsets, nil
}

func (y *directory) lend() (path string, _ fileIndex) {
	y.mu.RLock()
	defer y.mu.RUnlock()
	return y.path, y.fileIndex
}

func directoryBytes(blocks int) int { return (8 + 4) * blocks }

// positionOf is a shelved row's segment and order. It takes the bounds in an index too, which may be cut short, or lie above the shelf.
func positionOf(stored []byte) uint64 {
	const high = segmentKeyBytes - 4 // where the half of a segment's number that the shelf uses begins
	var whole, shelf [shelfKeyBytes]byte
	copy(whole[:], stored)
	if !bytes.Equal(whole[:high], appendSegmentKey(shelf[:0], shelfTable, 0, nil)[:high]) {
		return math.MaxUint64
	}
	return binary.BigEndian.Uint64(whole[high:])
}

func (d *disk) loadDirectories(ctx context.Context) {
	d.eachMissingDirectory(ctx, func(y *directory, name string) { y.load(d, name, readIndex) })
}

// eachMissingDirectory visits those for which there is room, with their files' names. It begins with the newest.
func (d *disk) eachMissingDirectory(ctx context.Context, visit func(y *directory, name string)) {
	var missing []*segmentFile
	for _, file := range slices.Backward(d.segments.filesOf(shelfTable)) {
		if file.directory.wouldFit(file, d.catalog.budget) {
			missing = append(missing, file)
		}
	}
	if len(missing) == 0 {
		return
	}
	span := shelfSpan()
	levels, _ := d.db.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End)) // Without properties, it reads nothing.
	tables := map[uint64]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		_, first, _ := splitSegmentKey(table.Smallest.UserKey)
		tables[first] = table
	}
	for _, file := range missing {
		table, listed := tables[file.first]
		if listed && table.Size == file.bytes && ctx.Err() == nil && file.directory.wouldFit(file, d.catalog.budget) {
			visit(file.directory, table.BackingSSTNum.String()+tableSuffix)
		}
	}
}

func (y *directory) wouldFit(of *segmentFile, budget *CatalogBudget) bool {
	y.mu.RLock()
	defer y.mu.RUnlock()
	return !y.settled && of.bytes <= math.MaxUint32 && budget.Used()+int64(directoryBytes(max(y.blocks, 1))) <= budget.limit
}

func (y *directory) load(d *disk, name string, index func(vfs.File) (bounds []uint64, offsets []uint32, _ error)) {
	path := d.fs.PathJoin(d.dir, name)
	file, err := d.fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return
	}
	bounds, offsets, err := index(file)
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.blocks = len(bounds); err == nil && !y.settled && d.catalog.budget.take(directoryBytes(len(bounds)), d.catalog.budget.limit) {
		y.path, y.bounds, y.offsets, y.settled = path, bounds, offsets, true
		if d.fileCache.keepShelved() {
			y.file = file
			return
		}
	}
	y.settled = y.settled || IsDamage(err)
	_ = file.Close() // It was only read.
}

// close is for a file that has been replaced, or whose store is closed. A file of history has a nil directory.
func (y *directory) close(d *disk) {
	if y == nil {
		return
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.file != nil {
		_ = y.file.Close() // It was only read.
		d.fileCache.dropShelved()
	}
	d.catalog.budget.giveBack(directoryBytes(len(y.bounds)))
	y.file, y.bounds, y.offsets, y.settled = nil, nil, nil, true
}

// borrowed is a file that its borrower cannot close.
type borrowed struct{ vfs.File }

func (borrowed) Close() error { return nil }

var errNoShelfFile = errors.Join(ErrDamaged, errors.New("a file is not laid out as those of the shelf are"))

func layoutOf(file vfs.File) (*sstable.Layout, error) {
	readable, err := sstable.NewSimpleReadable(borrowed{file})
	if err != nil {
		return nil, err
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	layout, err := table.Layout()
	return layout, errors.Join(err, table.Close())
}

func readIndex(file vfs.File) (bounds []uint64, offsets []uint32, _ error) {
	layout, err := layoutOf(file)
	if err != nil {
		return nil, nil, err
	} else if !layout.Format.BlockColumnar() {
		return nil, nil, errNoShelfFile
	}
	bounds, offsets = make([]uint64, 0, len(layout.Data)), make([]uint32, 1, len(layout.Data)+1)
	b := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(b)
	var index colblk.IndexIter
	for _, at := range layout.Index {
		data, err := b.read(file, at)
		if err == nil {
			err = index.Init(pebble.DefaultComparer, data, block.NoTransforms)
		}
		if err != nil {
			return nil, nil, err
		}
		for more := index.First(); more; more = index.Next() {
			rows, err := index.BlockHandleWithProperties()
			if err != nil || rows.Offset != uint64(offsets[len(bounds)]) {
				return nil, nil, errNoShelfFile
			}
			bounds, offsets = append(bounds, positionOf(index.Separator())), append(offsets, uint32(rows.Offset+rows.Length+block.TrailerLen))
		}
	}
	return bounds, offsets, nil
}

// blockReader reads a block without Pebble's cache, from which each would push something that is read more than once.
type blockReader struct {
	stored, plain []byte
	columns       colblk.DataBlockDecoder
	rows          colblk.DataBlockIter
}

var blockReaders = sync.Pool{New: func() any {
	b := new(blockReader)
	b.rows.InitOnce(&shelfSchema, pebble.DefaultComparer, nil) // Only a key with versions has its value elsewhere.
	return b
}}

// read gives a block that is valid until the next.
func (b *blockReader) read(file vfs.File, at block.Handle) ([]byte, error) {
	size := int(at.Length) + block.TrailerLen
	b.stored = slices.Grow(b.stored[:0], size)[:size]
	if _, err := file.ReadAt(b.stored, int64(at.Offset)); err != nil {
		return nil, err
	}
	return b.open(b.stored, at)
}

// open checks a block as it is stored, and decompresses it.
func (b *blockReader) open(stored []byte, at block.Handle) ([]byte, error) {
	if err := block.ValidateChecksum(shelfChecksum, stored, at); err != nil {
		return nil, err
	}
	data, compression := stored[:at.Length], block.CompressionIndicator(stored[at.Length])
	if compression == block.NoCompressionIndicator {
		return data, nil
	}
	size, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	b.plain = slices.Grow(b.plain[:0], size)[:size]
	return b.plain, block.DecompressInto(compression, data, b.plain)
}

// find gives nil if a block of rows lacks the key.
func (b *blockReader) find(data, key []byte) (value []byte) {
	b.columns.Init(&shelfSchema, data)
	if err := b.rows.Init(&b.columns, block.NoTransforms); err != nil {
		return nil
	}
	if kv := b.rows.SeekGE(key, 0); kv != nil && bytes.Equal(kv.K.UserKey, key) {
		return kv.InPlaceValue()
	}
	return nil
}

// shelfReader gets rows by their files' directories.
type shelfReader struct {
	key, value []byte
	// These are of its reads since they were last counted.
	bytes  uint64
	waited time.Duration
}

// get gives a value that is valid until the next. If it has none, Pebble must be asked.
func (r *shelfReader) get(d *disk, segment uint64, key []byte) (value []byte, ok bool) {
	y := d.segments.directoryOf(segment)
	if y == nil {
		return nil, false
	}
	y.mu.RLock()
	defer y.mu.RUnlock()
	r.key = appendShelfKey(r.key[:0], segment, key)
	i, _ := slices.BinarySearch(y.bounds, positionOf(r.key))
	// A Fetch may have no room for a large row, and the loop must then find that in the block cache.
	if i == len(y.bounds) || y.offsets[i+1]-y.offsets[i] > shelfBlockBytes+maxKeptRow {
		return nil, false
	}
	b := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(b)
	size, began := uint64(y.offsets[i+1]-y.offsets[i]), time.Now()
	data, err := y.read(d.fs, b, block.Handle{Offset: uint64(y.offsets[i]), Length: size - block.TrailerLen})
	if r.bytes, r.waited = r.bytes+size, r.waited+time.Since(began); err != nil {
		return nil, false
	}
	if value = b.find(data, r.key); value == nil || len(value) > maxKeptRow {
		return nil, false
	}
	r.value = append(r.value[:0], value...)
	return r.value, true
}

// read needs mu.
func (y *directory) read(fs vfs.FS, b *blockReader, at block.Handle) ([]byte, error) {
	if y.file != nil {
		return b.read(y.file, at)
	}
	file, err := fs.Open(y.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	data, err := b.read(file, at)
	return data, errors.Join(err, file.Close())
}

// directoryOf gives nil if no file of the shelf has the segment.
func (s *segments) directoryOf(segment uint64) *directory {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tables[shelfTable]
	if t == nil {
		return nil
	}
	i := sort.Search(len(t.files), func(i int) bool { return t.files[i].last >= segment })
	if i == len(t.files) || t.files[i].first > segment {
		return nil
	}
	return t.files[i].directory
}
