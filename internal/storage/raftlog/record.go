package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A record is a header, a body of entries of one term, and zeros up to the next
// block. An entry is its type (1 byte), its length (4 bytes) and its data.
// If a Write has a sequel, that is the whole body of one more record.
const (
	// blockSize aligns every record. A write therefore never shares a sector
	// with what is already synced, and recovery knows where headers can be.
	blockSize = 4096
	// maxBodyBytes ends a record, unless its first entry alone is larger.
	maxBodyBytes = 256 << 10

	entryPrefixSize = 5
	sumSize         = 4
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	headerSize = binary.Size(header{})
)

// state is all that a log holds besides its entries.
type state struct {
	Term, Vote, Commit uint64
	Base, BaseTerm     uint64 // the entry before the first
}

// header starts a record. Every record means the same: drop the entries from
// First on, append these, and adopt State, which drops those up to its Base.
type header struct {
	Sum      uint32 // of the rest of the header, salted so that no entry's data can pose as one
	Previous uint32 // the Sum of the record before, so that the remains of a torn write never join a later one
	Write    uint64 // which Write this is part of, counted from 1
	Final    bool   // the Write's last record
	State    state

	First, Term uint64
	Count       uint32
	BodySize    uint32
	BodySum     uint32
}

// size is the length of the whole record.
func (h header) size() int64 { return wholeBlocks(int64(headerSize) + int64(h.BodySize)) }

// last is the index at which the log ends after this record.
func (h header) last() uint64 { return h.First + uint64(h.Count) - 1 }

func (h header) isSequel() bool { return h.Count == 0 && int(h.BodySize) == sequelSize }

func wholeBlocks(n int64) int64 { return (n + blockSize - 1) &^ (blockSize - 1) }

// planRecords divides a Write among records, and leaves their sums to encodeRecord.
func planRecords(c change, next sequel, number uint64) (headers []header, size int64) {
	h := header{Write: number, State: c.state, First: c.first}
	for _, e := range c.entries {
		n := uint32(entryPrefixSize + len(e.GetData()))
		if h.Count > 0 && (e.GetTerm() != h.Term || h.BodySize+n > maxBodyBytes) {
			headers, size = append(headers, h), size+h.size()
			h.First, h.Count, h.BodySize = e.GetIndex(), 0, 0
		}
		h.Term = e.GetTerm()
		h.Count++
		h.BodySize += n
	}
	if next.Shared {
		if h.Count > 0 {
			headers, size = append(headers, h), size+h.size()
		}
		h.First, h.Count, h.BodySize = c.last()+1, 0, uint32(sequelSize)
	}
	h.Final = true
	return append(headers, h), size + h.size()
}

// encodeRecord fills buf, which is h.size() long, and sets h's own sums.
func encodeRecord(buf []byte, salt uint32, h *header, entries []*raftpb.Entry) {
	body := buf[headerSize:headerSize]
	for _, e := range entries {
		body = append(body, byte(e.GetType()))
		body = byteOrder.AppendUint32(body, uint32(len(e.GetData())))
		body = append(body, e.GetData()...)
	}
	seal(buf, salt, h, body)
}

func encodeSequel(buf []byte, salt uint32, h *header, next sequel) {
	body, _ := binary.Append(buf[headerSize:headerSize], byteOrder, next) // fixed size
	seal(buf, salt, h, body)
}

// decodeSequel reads a Write's last record, which is intact.
func decodeSequel(h header, record []byte) (next sequel) {
	if h.isSequel() {
		_, _ = binary.Decode(record[headerSize:], byteOrder, &next) // it has that size
	}
	return next
}

// seal finishes a record whose body is in place.
func seal(buf []byte, salt uint32, h *header, body []byte) {
	clear(buf[headerSize+len(body):])
	h.BodySum = crc32.Checksum(body, castagnoli)
	_, _ = binary.Encode(buf, byteOrder, h) // fixed size, and buf has room
	h.Sum = crc32.Update(salt, castagnoli, buf[sumSize:headerSize])
	byteOrder.PutUint32(buf, h.Sum)
}

// decodeHeader reports whether buf starts with an intact header.
func decodeHeader(buf []byte, salt uint32) (h header, ok bool) {
	if len(buf) < headerSize || byteOrder.Uint32(buf) != crc32.Update(salt, castagnoli, buf[sumSize:headerSize]) {
		return h, false
	}
	_, err := binary.Decode(buf, byteOrder, &h)
	return h, err == nil
}

// decodeRecord reports whether buf starts with an intact record.
func decodeRecord(buf []byte, salt uint32) (h header, body []byte, ok bool) {
	if h, ok = decodeHeader(buf, salt); !ok || h.size() > int64(len(buf)) {
		return h, nil, false
	}
	body = buf[headerSize:][:h.BodySize]
	return h, body, crc32.Checksum(body, castagnoli) == h.BodySum
}

// decodeEntries appends a record's entries, whose data alias body.
func decodeEntries(entries []*raftpb.Entry, h header, body []byte) ([]*raftpb.Entry, bool) {
	term := h.Term
	for i := range uint64(h.Count) {
		if len(body) < entryPrefixSize {
			return nil, false
		}
		kind := raftpb.EntryType(body[0])
		size := uint64(byteOrder.Uint32(body[1:]))
		rest := body[entryPrefixSize:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		e := &raftpb.Entry{Index: new(h.First + i), Term: &term, Type: &kind}
		if size > 0 {
			e.Data = rest[:size:size]
		}
		entries, body = append(entries, e), rest[size:]
	}
	return entries, len(body) == 0
}
