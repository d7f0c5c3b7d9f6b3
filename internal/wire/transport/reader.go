package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"
)

const (
	// minReadBytes is the read buffer of an idle connection.
	minReadBytes = 1 << 10
	// maxReadBytes is the read buffer of a busy one, unless one message needs more.
	maxReadBytes = 256 << 10
	// LargeBytes is the size above which a message is read into a buffer of its own.
	LargeBytes = maxReadBytes
	// borrowedMessages bounds what a batch of tiny messages takes once they are decoded.
	borrowedMessages = 1024
	// keptMessages bounds the list of borrowed messages that is kept for the next batch.
	keptMessages = 64
	// slowMessageTime is how long a message has been arriving when it counts as slow.
	slowMessageTime = 100 * time.Millisecond
	// headwayBytes is how much more of a message must have come to count as headway.
	headwayBytes = 32 << 10
)

var errBadLength = errors.New("peer sent a malformed message length")

// reader cuts a stream of bytes into messages.
//
// It reads into one buffer again and again, and copies each batch out at its
// exact size, so a caller who keeps a few bytes does not pin a large buffer.
// The buffer doubles only when it has been filled: a peer must send bytes, not
// just announce them, to make us spend memory. A large message that it has sent
// counts toward the next. On a metered connection the meter decides instead.
type reader struct {
	buf     []byte // read, and not yet delivered
	large   []byte // all of buf's memory, if that is over LargeBytes
	awaited int    // the size, with its prefix, of the message that buf starts with, if known
	proven  int    // the size of the last batch that was over maxReadBytes
	metered int    // the size of buf that the Conn's meter knows of
	filled  bool   // the last read filled buf
	resting bool   // the last that came was restBytes
	slow    bool   // the last ping was slowPingBytes
	quick   bool   // the last ping was quickPingBytes
	err     error  // what ended the stream

	// lent is how much of buf the last batch has borrowed, and list is that batch.
	lent int
	list [][]byte
	// progress is how much of an unfinished message had come at progressAt.
	progress   int
	progressAt time.Time
	// onSlow is set by OnSlowMessage. begunAt is then when the unfinished message was first seen.
	onSlow  func()
	begunAt time.Time
	// slowBeats is what slowPatience allowed when that message was found to be slow.
	slowPatience *SlowPatience
	slowBeats    int
	// quickPatience is 0 on a side that takes no notice of quick pings. onQuiet is set by OnQuiet.
	quickPatience time.Duration
	onQuiet       func()
	// onHeadway is set by OnHeadway. headway is then how much of the unfinished message had come at its last headway.
	onHeadway      func(time.Duration)
	headway        int
	firstHeadwayAt time.Time
}

func newReader(early []byte) reader { return reader{buf: bytes.Clone(early)} }

// wantedSize is how large the buffer should be for the next read.
func (r *reader) wantedSize() int {
	size := max(cap(r.buf), minReadBytes)
	if size < r.awaited && r.awaited <= 2*r.proven {
		return r.awaited
	}
	if r.filled || len(r.buf) == size {
		size = max(size, min(2*size, max(maxReadBytes, r.awaited)))
	}
	return size
}

// space gives the buffer a size, and returns where the next read goes.
func (r *reader) space(size int) []byte {
	if size > cap(r.buf) {
		r.buf = append(r.newBuffer(size), r.buf...)
	}
	return r.buf[len(r.buf):size]
}

// split takes whole messages from buf, and returns those that are not pings. If they are borrowed, they stay in buf until the next call.
func (r *reader) split(borrow bool) (msgs [][]byte, err error) {
	if r.lent > 0 {
		r.drop(r.lent, false)
		clear(r.list)
		r.lent = 0
	}
	limit := math.MaxInt
	if borrow {
		limit = borrowedMessages
	}
	count, end, err := r.measure(limit)
	if end == 0 {
		return nil, err
	}
	batch := r.buf[:end]
	if end > maxReadBytes {
		r.proven = end
	}
	r.progressAt, r.begunAt, r.headway = time.Time{}, time.Time{}, 0
	switch {
	case count == 0:
		r.drop(end, !r.quick)
		return nil, err
	case borrow:
		r.lent = end
	case cap(r.buf) > maxReadBytes:
		r.drop(end, false)
	default:
		batch = bytes.Clone(batch)
		r.drop(end, false)
	}
	if msgs = r.list[:0]; !borrow || cap(msgs) < count {
		msgs = make([][]byte, 0, count)
	}
	for len(msgs) < count {
		size, n := binary.Uvarint(batch)
		batch = batch[n:]
		if size > 0 {
			msgs, batch = append(msgs, batch[:size:size]), batch[size:]
		}
	}
	if borrow && count <= keptMessages {
		r.list = msgs
	}
	return msgs, err
}

// drop removes the first n bytes. A buffer that grew for one message goes with it, and an idle peer needs no large one.
func (r *reader) drop(n int, idle bool) {
	if rest := r.buf[n:]; cap(r.buf) > maxReadBytes || idle && cap(r.buf) > minReadBytes {
		r.buf, r.large = append([]byte(nil), rest...), nil
	} else {
		r.buf = r.buf[:copy(r.buf, rest)]
	}
}

// measure counts the whole messages in buf, up to a limit, and finds where they end.
func (r *reader) measure(limit int) (count, end int, err error) {
	for count < limit {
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
	return count, end, nil
}

// noteUnfinished is called before each read that is to go on with a message. It tells whether that is slow.
func (r *reader) noteUnfinished() bool {
	if r.begunAt.IsZero() {
		r.begunAt = time.Now()
		return false
	}
	return time.Since(r.begunAt) >= slowMessageTime
}

// noteHeadway is called before each read.
func (r *reader) noteHeadway() {
	if r.onHeadway == nil || len(r.buf) < r.headway+headwayBytes {
		return
	}
	if r.headway == 0 {
		r.firstHeadwayAt = time.Now()
	}
	r.headway = len(r.buf)
	if age := time.Since(r.firstHeadwayAt); age >= slowMessageTime {
		r.onHeadway(age)
	}
}

// noteSignal takes a length that was written in n bytes, which is how the kinds of ping differ.
func (r *reader) noteSignal(size uint64, n int) {
	r.resting = size == 0 && n == len(restBytes)
	if size == 0 && !r.resting {
		r.slow, r.quick = n == len(slowPingBytes), n == len(quickPingBytes)
	}
}
