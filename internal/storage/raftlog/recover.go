package raftlog

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

// maxVerifyBytes bounds the entries that Open reads only to check them.
const maxVerifyBytes = 64 << 20

func openDisk(f folder, segmentBytes int64) (*disk, error) {
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	segments, err := f.segments()
	if err != nil {
		return nil, err
	}
	d := &disk{folder: f, segmentBytes: segmentBytes}
	// The manifest is older than any segment, so only a new log has neither.
	if _, err := f.fs.Stat(f.path(manifestName)); errors.Is(err, fs.ErrNotExist) && len(segments) == 0 {
		return d, d.create()
	}
	if err := d.load(segments); err != nil {
		return nil, errors.Join(err, d.closeHead())
	}
	return d, nil
}

func (d *disk) create() error {
	// The simulator seeds only this source, and the salt decides how many bytes a note's checksum takes.
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	d.layout.Salt = binary.BigEndian.Uint32(salt[:])
	if err := durable.SyncDir(d.fs, d.fs.PathDir(d.dir)); err != nil {
		return err
	}
	return d.saveManifest(d.layout)
}

// load recovers an existing log. It changes nothing on disk until it has found no damage.
//
// After a killed process or a failed sync, what it reads may exist only in the
// page cache, perhaps in pages that are marked clean. That can be true only of
// the last Write and of the manifest's rename, so it repeats both their syncs,
// and writes the former again first.
func (d *disk) load(segments []segment) error {
	manifest, err := d.readFile(manifestName, 0, toEnd)
	if err != nil {
		return err
	}
	if d.layout, err = decodeLayout(manifest); err != nil {
		return err
	}
	if err := checkSizes(d.layout.needs(), segments); err != nil {
		return err
	}
	d.oldestKept = d.layout.oldestFile()
	named := d.layout.needs()
	lastWrite, err := d.replay()
	if err != nil {
		return err
	}
	if err := d.checkEnd(&d.layout, segments); err != nil {
		return err
	}
	if err := d.verify(); err != nil {
		return err
	}
	if d.layout.Head.File != 0 {
		if err := d.openHead(); err != nil {
			return err
		}
	}
	if err := d.writeAgain(lastWrite); err != nil {
		return err
	}
	if err := durable.SyncDir(d.fs, d.dir); err != nil {
		return err
	}
	return d.removeUnfinished(segments, named)
}

// removeUnfinished removes the segments that no manifest came to name, and that have no record. A full disk leaves one at each attempt.
func (d *disk) removeUnfinished(segments []segment, needs map[uint64]int64) error {
	for _, s := range segments {
		if _, named := needs[s.File]; named {
			continue
		}
		start, err := d.readFile(segmentName(s.File), 0, blockSize)
		if err == nil && bytes.HasPrefix(zeros, start) {
			err = d.fs.Remove(d.path(segmentName(s.File)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeAgain puts the last Write's bytes where they were read from, and syncs them.
func (d *disk) writeAgain(lastWrite []byte) error {
	size := int64(len(lastWrite))
	if size == 0 {
		return nil
	}
	buf := alignedBuffer(size)
	copy(buf, lastWrite)
	if _, err := d.head.WriteAt(buf, d.layout.End-size); err != nil {
		return err
	}
	return d.head.SyncData()
}

// checkSizes looks for files that are missing or cut short. It empties needs.
func checkSizes(needs map[uint64]int64, segments []segment) error {
	for _, s := range segments {
		if s.Size < needs[s.File] {
			return damaged("%s has been cut to %d bytes from at least %d", segmentName(s.File), s.Size, needs[s.File])
		}
		delete(needs, s.File)
	}
	for file := range needs {
		return damaged("%s is missing", segmentName(file))
	}
	return nil
}

// replay applies the Writes that came after the manifest, and returns the bytes
// of the last one.
//
// A Write begins only when the one before it is synced. So where the chain of
// records ends, the next Write may be torn, but a trace of any later one proves
// that something synced is lost. What a recycled file held before has lower numbers.
func (d *disk) replay() (lastWrite []byte, err error) {
	l, w := &d.layout, &window{folder: d.folder}
	last, err := w.applyHead(l)
	if err != nil {
		return nil, err
	}
	inHead, err := w.newestWrite(l.Head.File, l.End, l.Salt)
	if err != nil {
		return nil, err
	}
	spare, spareEnd := l.Spare, int64(0)
	if later, err := w.applyNext(l, spare); err != nil {
		return nil, err
	} else if later != nil {
		last, spareEnd = later, l.End
	}
	inSpare, err := w.newestWrite(spare.File, spareEnd, l.Salt)
	if err != nil {
		return nil, err
	}
	if newest := max(inHead, inSpare); newest > l.Writes+1 {
		return nil, damaged("write %d is unreadable, yet write %d followed it", l.Writes+1, newest)
	}
	return last, nil
}

// checkEnd makes sure that a log does not go on where its manifest does not lead, as it would after an old copy of that.
// Writes enter a segment at its start, so the first header shows whether it may have later ones.
// The segment that followed was free by the last Write that has been found, so those with entries need no look.
func (f folder) checkEnd(l *layout, segments []segment) error {
	for _, s := range segments {
		if s.File == l.Spare.File || slices.ContainsFunc(l.spans, func(sp span) bool { return sp.File == s.File }) {
			continue
		}
		name := segmentName(s.File)
		buf, err := f.readFile(name, 0, blockSize)
		if err != nil {
			return err
		}
		if h, ok := decodeHeader(buf, l.Salt); ok && h.Write <= l.Writes || bytes.HasPrefix(zeros, buf) {
			continue
		}
		w := &window{folder: f}
		next, err := w.applyNext(&layout{summary: l.summary}, s)
		if err != nil {
			return err
		}
		newest, err := w.newestWrite(s.File, 0, l.Salt)
		if err != nil {
			return err
		}
		if next != nil || newest > l.Writes+1 {
			return damaged("its manifest leads only to write %d, and %s has later ones", l.Writes, name)
		}
	}
	return nil
}

// applyWrites applies the Writes at the start of buf. It returns the bytes of the last, and those after it.
func (l *layout) applyWrites(buf []byte) (lastWrite, rest []byte) {
	for {
		headers, size := l.nextWrite(buf)
		if headers == nil {
			return lastWrite, buf
		}
		for _, h := range headers {
			l.apply(h)
		}
		final := headers[len(headers)-1]
		l.sequel = decodeSequel(final, buf[size-final.size():])
		lastWrite, buf = buf[:size], buf[size:]
	}
}

// nextWrite returns the headers and size of the Write that continues l, if buf
// starts with all of it.
func (l *layout) nextWrite(buf []byte) (headers []header, size int64) {
	for previous := l.LastSum; ; {
		h, _, ok := decodeRecord(buf[size:], l.Salt)
		if !ok || h.Write != l.Writes+1 || h.Previous != previous {
			return nil, 0
		}
		headers = append(headers, h)
		size += h.size()
		previous = h.Sum
		if h.Final {
			return headers, size
		}
	}
}

// newestWrite returns the highest number in any intact header in buf.
func newestWrite(buf []byte, salt uint32) (newest uint64) {
	for offset := 0; offset < len(buf); offset += blockSize {
		if h, ok := decodeHeader(buf[offset:], salt); ok {
			newest = max(newest, h.Write)
		}
	}
	return newest
}

// verify reads the newest entries, which the replica is likely to need.
func (d *disk) verify() error {
	l := &d.layout
	for i, read := len(l.spans)-1, int64(0); i >= 0 && read < maxVerifyBytes; i-- {
		if _, err := d.read(l.spans[i], l.lastOf(i)); err != nil {
			return err
		}
		read += l.spans[i].size()
	}
	return nil
}

// KnownTerms gives the terms, of which there is at least one, and the last index that a closed log's own files show,
// as far as they can be read. It changes nothing.
func KnownTerms(fs vfs.FS, dir string) (terms []uint64, last uint64) {
	d := &disk{folder: folder{fs, dir}}
	manifest, err := d.readFile(manifestName, 0, toEnd)
	if err == nil {
		d.layout, err = decodeLayout(manifest)
	}
	if err != nil {
		return []uint64{0}, 0
	}
	_, _ = d.replay() // It has applied all that came before the damage.
	terms = []uint64{d.layout.State.BaseTerm}
	for _, span := range d.layout.spans {
		terms = append(terms, span.Term)
	}
	return terms, d.layout.Last
}
