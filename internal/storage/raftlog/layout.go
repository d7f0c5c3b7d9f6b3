package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"sort"

	"keelson.dev/keelson/internal/base/format"
)

const (
	// formatVersion is the last format to have changed a manifest without a sequel, or the segments that it describes.
	// It may be older than any whose entries can be applied.
	formatVersion = 5
	// prefixSize is that of the manifest's checksum and version.
	prefixSize = sumSize + 4
	// maxSpanBytes ends a span, and so bounds what is read to find one entry.
	maxSpanBytes = 256 << 10
)

// layout says where everything lies after some Write. The manifest is a copy of
// it, which recovery brings up to date from the records that follow.
type layout struct {
	summary
	sequel sequel // of the last Write
	spans  []span // in order, covering (State.Base, Last]
}

// summary is the part of a layout that has a fixed size.
type summary struct {
	Salt    uint32
	Writes  uint64
	LastSum uint32 // of the newest record
	State   state
	Last    uint64

	Head  segment // takes the next Write, if that fits
	End   int64   // of the records in Head
	Spare segment // the next Head, if one is ready
}

// segment is a file of records. The zero value is no file.
type segment struct {
	File uint64
	Size int64
}

// span is a run of adjacent records with consecutive entries of one term. It
// counts up to the next span's First: any entries past that were overwritten.
type span struct {
	First, Term uint64
	File        uint64
	Start, End  int64
}

func (s span) size() int64 { return s.End - s.Start }

func (l *layout) revision() revision { return revision{l.Writes, l.LastSum} }

// roll moves on to the spare segment.
func (l *layout) roll() { l.Head, l.End, l.Spare = l.Spare, 0, segment{} }

// apply accounts for a record at the end of the head segment.
func (l *layout) apply(h header) {
	appends := h.First == l.Last+1
	if !appends {
		l.spans = l.spans[:l.find(h.First-1)+1]
	}
	s := span{First: h.First, Term: h.Term, File: l.Head.File, Start: l.End, End: l.End + h.size()}
	if n := len(l.spans); h.Count > 0 {
		if appends && n > 0 && l.spans[n-1].continuedBy(s) {
			l.spans[n-1].End = s.End
		} else {
			l.spans = append(l.spans, s)
		}
	} else if h.isSeal() && appends && n > 0 && l.spans[n-1].continuedBy(s) {
		l.spans[n-1].End = s.End
	}
	l.Writes, l.LastSum = h.Write, h.Sum
	l.State, l.Last = h.State, h.last()
	l.End, l.Head.Size = s.End, max(l.Head.Size, s.End)
	if l.Last == l.State.Base {
		l.spans = nil
	} else {
		l.spans = l.spans[max(l.find(l.State.Base+1), 0):]
	}
}

func (s span) continuedBy(next span) bool {
	return next.File == s.File && next.Start == s.End && next.Term == s.Term && next.End-s.Start <= maxSpanBytes
}

// find returns the position of the last span that starts at or before index, or -1.
func (l *layout) find(index uint64) int {
	return sort.Search(len(l.spans), func(i int) bool { return l.spans[i].First > index }) - 1
}

// lastOf returns the last index that counts in the span at position i.
func (l *layout) lastOf(i int) uint64 {
	if i+1 < len(l.spans) {
		return l.spans[i+1].First - 1
	}
	return l.Last
}

// bytesAfter adds up the spans that hold entries after index.
func (l *layout) bytesAfter(index uint64) (n int64) {
	for i := len(l.spans) - 1; i >= 0 && l.lastOf(i) > index; i-- {
		n += l.spans[i].size()
	}
	return n
}

// oldestFile returns the file that the first entry is in, or will be.
func (l *layout) oldestFile() uint64 {
	if len(l.spans) == 0 {
		return l.Head.File
	}
	return l.spans[0].File
}

// needs returns the files in use, and the least size of each.
func (l *layout) needs() map[uint64]int64 {
	sizes := make(map[uint64]int64)
	for _, s := range l.spans {
		sizes[s.File] = s.End
	}
	sizes[l.Head.File], sizes[l.Spare.File] = l.Head.Size, l.Spare.Size
	delete(sizes, 0)
	return sizes
}

// encode returns a manifest: a checksum of the rest, the version, the summary,
// any sequel and the spans. Later versions must keep the first two where they are.
func (l *layout) encode() []byte {
	buf := byteOrder.AppendUint32(make([]byte, sumSize), formatVersion)
	buf, _ = binary.Append(buf, byteOrder, l.summary) // types of fixed size cannot fail
	if l.sequel.Shared {
		byteOrder.PutUint32(buf[sumSize:], SharedFormat)
		buf, _ = binary.Append(buf, byteOrder, l.sequel)
	}
	buf, _ = binary.Append(buf, byteOrder, l.spans)
	byteOrder.PutUint32(buf, crc32.Checksum(buf[sumSize:], castagnoli))
	return buf
}

func decodeLayout(buf []byte) (l layout, err error) {
	if len(buf) < prefixSize || byteOrder.Uint32(buf) != crc32.Checksum(buf[sumSize:], castagnoli) {
		return l, damaged("the manifest fails its checksum")
	}
	version := byteOrder.Uint32(buf[sumSize:])
	if err := format.Check("it", version); err != nil && version != formatVersion && version != SharedFormat {
		return l, err
	}
	buf = buf[prefixSize:]
	n, err := binary.Decode(buf, byteOrder, &l.summary)
	if err == nil && version == SharedFormat {
		buf = buf[n:]
		n, err = binary.Decode(buf, byteOrder, &l.sequel)
	}
	if err == nil {
		buf = buf[n:]
		l.spans = make([]span, len(buf)/binary.Size(span{}))
		n, err = binary.Decode(buf, byteOrder, l.spans)
	}
	if err != nil || n != len(buf) || l.sequel.Shared != (version == SharedFormat) {
		return l, damaged("the manifest has the wrong length")
	}
	return l, nil
}
