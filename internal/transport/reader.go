package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
)

const (
	// minReadBytes is the read buffer of an idle connection.
	minReadBytes = 1 << 10
	// maxReadBytes is the read buffer of a busy one, unless one message needs more.
	maxReadBytes = 256 << 10
)

var errBadLength = errors.New("peer sent a malformed message length")

// reader cuts a stream of bytes into messages.
//
// It reads into one buffer again and again, and copies each batch out at its
// exact size, so a caller who keeps a few bytes does not pin a large buffer.
// The buffer doubles only when it has been filled: a peer must send bytes, not
// just announce them, to make us spend memory.
type reader struct {
	buf     []byte // read, and not yet delivered
	awaited int    // the size, with its prefix, of the message that buf starts with, if known
	metered int    // the size of buf that the Conn's meter knows of
	filled  bool   // the last read filled buf
	resting bool   // the last that came was restBytes
	slow    bool   // the last ping was slowPingBytes
	err     error  // what ended the stream
}

func newReader(early []byte) reader { return reader{buf: bytes.Clone(early)} }

// space returns where the next read goes.
func (r *reader) space() []byte {
	size := max(cap(r.buf), minReadBytes)
	if r.filled || len(r.buf) == size {
		size = max(size, min(2*size, max(maxReadBytes, r.awaited)))
	}
	if size > cap(r.buf) {
		r.buf = append(make([]byte, 0, size), r.buf...)
	}
	return r.buf[len(r.buf):size]
}

// split removes the whole messages from buf, and returns those that are not pings.
func (r *reader) split() ([][]byte, error) {
	count, end, err := r.measure()
	if end == 0 {
		return nil, err
	}
	batch, rest := r.buf[:end], r.buf[end:]
	if cap(r.buf) > maxReadBytes || count == 0 && cap(r.buf) > minReadBytes {
		// A buffer that grew for one message goes with it, and an idle peer needs no large one.
		r.buf = append([]byte(nil), rest...)
	} else {
		batch = bytes.Clone(batch)
		r.buf = r.buf[:copy(r.buf, rest)]
	}
	msgs := make([][]byte, 0, count)
	for len(msgs) < count {
		size, n := binary.Uvarint(batch)
		batch = batch[n:]
		if size > 0 {
			msgs, batch = append(msgs, batch[:size:size]), batch[size:]
		}
	}
	return msgs, err
}

// measure counts the whole messages in buf, and finds where they end.
func (r *reader) measure() (count, end int, err error) {
	for {
		size, n := binary.Uvarint(r.buf[end:])
		r.awaited = 0
		if n > 0 {
			r.noteSignal(size, n)
		}
		switch {
		case n == 0:
			return count, end, nil
		case n < 0:
			return count, end, errBadLength
		case size > MaxMessageBytes:
			return count, end, tooLarge(size)
		}
		r.awaited = n + int(size)
		if end+r.awaited > len(r.buf) {
			return count, end, nil
		}
		end += r.awaited
		if size > 0 {
			count++
		}
	}
}

// noteSignal takes a length that was written in n bytes, which is how the kinds of ping differ.
func (r *reader) noteSignal(size uint64, n int) {
	r.resting = size == 0 && n == len(restBytes)
	if size == 0 && !r.resting {
		r.slow = n == len(slowPingBytes)
	}
}
