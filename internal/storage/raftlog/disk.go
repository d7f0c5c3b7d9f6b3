package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// maxIdleBufferBytes bounds the buffer that is kept from one Write to the next.
const maxIdleBufferBytes = 1 << 20

// buffers are shared by all logs, since a node has hundreds, and few of them write at a time.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// disk is the durable part of a Log.
//
// Records go only to the manifest's head segment and, after it, to its spare.
// So before a segment can take records, a manifest must have named it. That is
// the work of tidy, which runs in the background, one at a time, and has
// normally finished long before the head is full.
//
// One Write runs at a time, and owns every field. The loop reads only the
// spans, Last and Salt, under mu.
type disk struct {
	folder
	segmentBytes int64
	// copiesManifest is set for a shared log, whose manifest all of a node's Logs depend on.
	copiesManifest bool

	// room is what FitInto was last told, or 0.
	room atomic.Int64

	mu     sync.Mutex
	layout layout

	head   vfs.File
	failed error
	// written is in bytes, since it was opened.
	written int64

	tidying    chan tidied // non-nil until the result is collected
	oldestKept uint64      // the oldest file in use when tidy last began
}

type tidied struct {
	spare segment
	err   error
}

// append makes c durable. A failed sync may have dropped pages that a second
// one would call clean, so the first failure is final.
func (d *disk) append(c change, next sequel) error { return d.appendIn(0, c, next) }

// appendIn gives a term to a Write that has no entries.
func (d *disk) appendIn(term uint64, c change, next sequel) error {
	if d.failed == nil {
		d.failed = d.write(term, c, next)
	}
	return d.failed
}

func (d *disk) write(term uint64, c change, next sequel) error {
	l := &d.layout
	headers, size := planRecords(c, next, l.Writes+1)
	headers[0].Term = cmp.Or(headers[0].Term, term)
	if err := d.makeRoom(size); err != nil {
		return err
	}
	buffer := buffers.Get().(*[]byte)
	_, err := d.head.WriteAt(d.encode(buffer, headers, c.entries, next, size), l.End)
	if buffers.Put(buffer); err != nil {
		return err
	}
	if err := d.head.SyncData(); err != nil {
		return err
	}
	d.mu.Lock()
	for _, h := range headers {
		l.apply(h)
	}
	d.mu.Unlock()
	l.sequel = next
	d.written += size
	if d.tidying == nil && (l.Spare.File == 0 || l.oldestFile() != d.oldestKept) {
		d.startTidy()
	}
	return nil
}

// encode returns a Write's records, in the buffer unless they are very large.
func (d *disk) encode(buffer *[]byte, headers []header, entries []*raftpb.Entry, next sequel, size int64) []byte {
	buf := *buffer
	if int64(len(buf)) < size {
		buf = alignedBuffer(size)
		if size <= maxIdleBufferBytes {
			*buffer = buf
		}
	}
	rest, previous := buf, d.layout.LastSum
	for i := range headers {
		h := &headers[i]
		h.Previous = previous
		if h.isSequel() {
			encodeSequel(rest[:h.size()], d.layout.Salt, h, next)
		} else {
			encodeRecord(rest[:h.size()], d.layout.Salt, h, entries[:h.Count])
		}
		rest, entries, previous = rest[h.size():], entries[h.Count:], h.Sum
	}
	return buf[:size]
}

// makeRoom moves to the next segment unless size bytes fit in this one. If they
// don't fit in that one either, it will grow.
func (d *disk) makeRoom(size int64) error {
	l := &d.layout
	fits := l.End+size <= l.Head.Size
	if !fits && l.Spare.File == 0 && d.tidying == nil {
		d.startTidy()
	}
	if !fits || len(d.tidying) > 0 { // the spare is needed now, or tidy has finished anyway
		if err := d.awaitTidy(); err != nil {
			return err
		}
	}
	if fits {
		return nil
	}
	return d.roll()
}

func (d *disk) roll() error {
	if err := d.closeHead(); err != nil {
		return err
	}
	// A spare that has been lost had nothing in it yet.
	err := d.checkSize(d.layout.Spare)
	if errors.Is(err, ErrDamaged) {
		err = d.createSegment(d.layout.Spare)
	}
	if err != nil {
		return err
	}
	d.layout.roll()
	return d.openHead()
}

func (d *disk) startTidy() {
	l := layout{d.layout.summary, d.layout.sequel, slices.Clone(d.layout.spans)}
	result := make(chan tidied, 1)
	d.tidying, d.oldestKept = result, l.oldestFile()
	work := func() {
		spare, err := d.tidy(l, d.segmentBytes, cmp.Or(d.room.Load(), toEnd), d.copiesManifest)
		result <- tidied{spare, err}
	}
	if d.head == nil || d.head.Fd() == vfs.InvalidFd {
		work() // a file system in memory has no wait to hide, and a simulation wants one order of events
	} else {
		go work()
	}
}

func (d *disk) awaitTidy() error {
	if d.tidying == nil {
		return nil
	}
	result := <-d.tidying
	d.tidying, d.layout.Spare = nil, result.spare
	return result.err
}

func (d *disk) openHead() error {
	file, err := d.openSegment(d.layout.Head.File)
	if err == nil {
		d.head = file
	}
	return err
}

func (d *disk) closeHead() error {
	if d.head == nil {
		return nil
	}
	head := d.head
	d.head = nil
	return head.Close()
}

func (d *disk) close() error {
	d.failed = errors.New("the log is closed")
	return errors.Join(d.awaitTidy(), d.closeHead())
}

// end is the sequel that points past the last entry of a shared log.
func (d *disk) end() sequel { return sequel{true, d.layout.Salt, d.layout.Last} }

// locate returns the span that holds index, and the last index that counts in it.
func (d *disk) locate(index uint64) (s span, last uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := d.layout.find(index)
	return d.layout.spans[i], d.layout.lastOf(i)
}

func (d *disk) bytesAfter(index uint64) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.layout.bytesAfter(index)
}

// read returns the entries from the start of a span to last.
func (d *disk) read(s span, last uint64) ([]*raftpb.Entry, error) {
	name := segmentName(s.File)
	buf, err := d.readFile(name, s.Start, s.End)
	if err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	for next, offset := s.First, int64(0); next <= last; {
		h, body, ok := decodeRecord(buf[offset:], d.layout.Salt)
		if ok {
			entries, ok = decodeEntries(entries, h, body)
		}
		if !ok || h.First != next || h.Term != s.Term {
			return nil, damaged("%s has no intact record of entry %d at offset %d", name, next, s.Start+offset)
		}
		next, offset = next+uint64(h.Count), offset+h.size()
	}
	return entries[:last+1-s.First], nil
}
