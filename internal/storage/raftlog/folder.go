package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

const (
	manifestName = "manifest"
	draftSuffix  = ".new"
	// manifestCopyName is read only to salvage a shared log.
	manifestCopyName = "manifest.copy"
	segmentSuffix    = ".segment"

	// minSegmentBytes is the size of a short log's segments.
	minSegmentBytes = 64 << 10
	// maxUnusedSegments bounds the files that wait to be recycled.
	maxUnusedSegments = 8
	// fillBytes is the step in which a new segment is zeroed: small, so that
	// Writes get their turn at the disk.
	fillBytes = 64 << 10

	toEnd                               = math.MaxInt64
	writeCategory vfs.DiskWriteCategory = "raft-log"
)

var zeros = alignedBuffer(fillBytes)

// folder is the directory of one log.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func segmentName(file uint64) string { return fmt.Sprintf("%06d%s", file, segmentSuffix) }

// tidy saves l as the manifest, with a spare segment that it returns, and then
// removes surplus files. Nothing happens to a file that the old manifest needs
// until the new one is durable.
func (f folder) tidy(l layout, segmentBytes, room int64, withCopy bool) (segment, error) {
	unused, err := f.segments()
	if err != nil {
		return segment{}, err
	}
	newest := l.Head.File
	for _, s := range unused {
		newest = max(newest, s.File)
	}
	needs := l.needs()
	unused = slices.DeleteFunc(unused, func(s segment) bool { return needs[s.File] > 0 })

	largest := max(room/8, minSegmentBytes)
	fitting := slices.IndexFunc(append(unused, segment{}), func(s segment) bool { return s.Size <= 2*largest })
	surplus, unused := slices.Clone(unused[:fitting]), unused[fitting:]

	if l.Spare.File == 0 {
		// Segments are about as large as the log, so an idle replica stays small.
		size := wholeBlocks(min(max(l.bytesAfter(0), minSegmentBytes), segmentBytes, largest))
		if len(unused) > 0 && unused[0].Size > size/2 {
			l.Spare, unused = unused[0], unused[1:]
			err = f.adoptSegment(l.Spare)
		} else {
			l.Spare = segment{File: newest + 1, Size: size}
			err = f.createSegment(l.Spare)
		}
		if err != nil {
			return segment{}, err
		}
	}
	if withCopy {
		if err := f.replace(manifestCopyName, l); err != nil {
			return segment{}, err
		}
	}
	if err := f.saveManifest(l); err != nil {
		return segment{}, err
	}
	kept := 0
	for left := room / 4; kept < min(len(unused), maxUnusedSegments) && unused[kept].Size <= left; kept++ {
		left -= unused[kept].Size
	}
	for _, s := range append(surplus, unused[kept:]...) {
		if err := f.fs.Remove(f.path(segmentName(s.File))); err != nil {
			return segment{}, err
		}
	}
	return l.Spare, nil
}

// segments lists the segment files, largest first.
func (f folder) segments() ([]segment, error) {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, err
	}
	var segments []segment
	for _, name := range names {
		file, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err != nil || name != segmentName(file) {
			continue
		}
		info, err := f.fs.Stat(f.path(name))
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{file, info.Size()})
	}
	slices.SortFunc(segments, func(a, b segment) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.File, b.File))
	})
	return segments, nil
}

// openSegment opens a file for writes of whole blocks from an alignedBuffer.
func (f folder) openSegment(file uint64) (vfs.File, error) {
	h, err := f.fs.OpenReadWrite(f.path(segmentName(file)), writeCategory)
	if err != nil {
		return nil, err
	}
	return bypassCache(h), nil
}

// createSegment writes real zeros: space that is merely reserved would still
// cost a commit of metadata when it is first used.
func (f folder) createSegment(s segment) error {
	file, err := f.openSegment(s.File)
	if err != nil {
		return err
	}
	overwriteInPlace(file)
	for offset := int64(0); offset < s.Size && err == nil; offset += fillBytes {
		_, err = file.WriteAt(zeros[:min(fillBytes, s.Size-offset)], offset)
	}
	if err := syncAndClose(file, err); err != nil {
		return err
	}
	return durable.SyncDir(f.fs, f.dir)
}

// checkSize is ErrDamaged if a segment is missing or cut short. File 0 stands for none.
func (f folder) checkSize(s segment) error {
	if s.File == 0 {
		return nil
	}
	var found []segment
	if info, err := f.fs.Stat(f.path(segmentName(s.File))); err == nil {
		found = append(found, segment{s.File, info.Size()})
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return checkSizes(map[uint64]int64{s.File: s.Size}, found)
}

// adoptSegment makes an unused file's size durable, in case it is left from a
// createSegment that was cut short. Its old records do no harm.
func (f folder) adoptSegment(s segment) error {
	file, err := f.openSegment(s.File)
	if err != nil {
		return err
	}
	return syncAndClose(file, nil)
}

func (f folder) saveManifest(l layout) error {
	if err := f.replace(manifestName, l); err != nil {
		return err
	}
	return durable.SyncDir(f.fs, f.dir)
}

// replace puts l under a name, and leaves the folder to be synced.
func (f folder) replace(name string, l layout) error {
	draft := f.path(name + draftSuffix)
	file, err := f.fs.Create(draft, writeCategory)
	if err != nil {
		return err
	}
	_, err = file.Write(l.encode())
	if err := syncAndClose(file, err); err != nil {
		return err
	}
	return f.fs.Rename(draft, f.path(name))
}

// syncAndClose finishes a file, given the outcome of the writes to it.
func syncAndClose(file vfs.File, err error) error {
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// readFile returns as much of [start, end) as a file has. The file must exist.
func (f folder) readFile(name string, start, end int64) ([]byte, error) {
	return f.readInto(nil, name, start, end)
}

// readInto is readFile, in the memory of buf if that is enough.
func (f folder) readInto(buf []byte, name string, start, end int64) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing: %w", ErrDamaged, name, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := max(min(end, info.Size())-start, 0)
	if int64(cap(buf)) < size {
		buf = make([]byte, size)
	}
	n, err := file.ReadAt(buf[:size], start)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buf[:n], nil
}

// alignedBuffer returns memory that starts on a block, as direct I/O requires.
func alignedBuffer(size int64) []byte {
	buf := make([]byte, size+blockSize)
	skip := -uintptr(unsafe.Pointer(&buf[0])) % blockSize
	return buf[skip:][:size]
}

func (f folder) readLayout(name string) (layout, error) {
	manifest, err := f.readFile(name, 0, toEnd)
	if err != nil {
		return layout{}, err
	}
	return decodeLayout(manifest)
}
