package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestALargeMessageTakesOverOnlyABufferThatNobodyWasGiven(t *testing.T) {
	const size, rounds = 2 * LargeBytes, 64
	feed := func(fill byte, n int) *reader {
		r := &reader{buf: binary.AppendUvarint(nil, size)}
		space := r.space(len(r.buf) + size)
		r.buf = r.buf[:len(r.buf)+copy(space, bytes.Repeat([]byte{fill}, n))]
		return r
	}
	var delivered [][]byte
	reused := 0
	for round := range byte(rounds) {
		half := feed(0xff, size/2)
		if msgs, _ := half.split(false); len(msgs) > 0 {
			t.Fatal("half of a message was delivered")
		}
		half.abandon()
		whole := feed(round, size)
		if &whole.buf[0] == &half.buf[0] {
			reused++
		}
		msgs, _ := whole.split(round%2 == 0)
		whole.abandon()
		delivered = append(delivered, msgs...)
	}
	for round, msg := range delivered {
		if bytes.Count(msg, []byte{byte(round)}) != size {
			t.Errorf("message %d has bytes of another", round)
		}
	}
	if len(delivered) != rounds || reused < rounds/4 { // A pool may drop some.
		t.Errorf("of %d messages, %d were delivered, and %d took over a buffer", rounds, len(delivered), reused)
	}
}
