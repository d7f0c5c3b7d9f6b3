package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
)

// recording is a socket that delivers a stream in pieces of one size.
type recording struct {
	net.Conn
	stream      []byte
	piece       int
	largestRead int
	reads       int
}

func (r *recording) Read(buf []byte) (int, error) {
	r.largestRead, r.reads = max(r.largestRead, len(buf)), r.reads+1
	n := copy(buf, r.stream[:min(r.piece, len(r.stream))])
	r.stream = r.stream[n:]
	if len(r.stream) == 0 {
		return n, io.EOF // as TLS does
	}
	return n, nil
}

func (r *recording) Close() error { return nil }

func receiveAll(r *recording) (all [][]byte, err error) {
	for c := newConn(r, nil); err == nil; {
		var msgs [][]byte
		msgs, err = c.Receive()
		all = append(all, msgs...)
	}
	return all, err
}

func TestAnnouncingAMessageCostsNoMemory(t *testing.T) {
	const sent = 10_000
	r := &recording{stream: append(binary.AppendUvarint(nil, MaxMessageBytes), make([]byte, sent)...), piece: 100}
	_, err := receiveAll(r)
	wantErr(t, err, io.ErrUnexpectedEOF)
	if r.largestRead > sent {
		t.Fatalf("%d bytes from the peer bought room for %d more", sent, r.largestRead)
	}
}

func TestALargeMessageBuysRoomForTheNextOfItsSize(t *testing.T) {
	const size, more = 4 * LargeBytes, 10
	stream, _ := appendMessage(nil, make(blob, size))
	first := &recording{stream: stream, piece: size}
	all := &recording{stream: bytes.Repeat(stream, 1+more), piece: size}
	for _, r := range []*recording{first, all} {
		_, err := receiveAll(r)
		wantErr(t, err, io.EOF)
	}
	if reads := all.reads - first.reads; reads > 2*more {
		t.Errorf("%d more messages took %d reads, want one for the length and one for the rest", more, reads)
	}

	greedy := &recording{stream: append(binary.AppendUvarint(stream, 3*size), make([]byte, 2*minReadBytes)...), piece: size}
	_, err := receiveAll(greedy)
	wantErr(t, err, io.ErrUnexpectedEOF)
	if greedy.largestRead > size {
		t.Errorf("a message of %d bytes bought room for %d", size, greedy.largestRead)
	}
}

// parse is the framing at its plainest.
func parse(stream []byte) (msgs [][]byte, err error) {
	for len(stream) > 0 {
		size, n := binary.Uvarint(stream)
		switch {
		case n < 0:
			return msgs, errBadLength
		case size > MaxMessageBytes:
			return msgs, ErrTooLarge
		case n == 0 || n+int(size) > len(stream):
			return msgs, io.ErrUnexpectedEOF
		case size > 0:
			msgs = append(msgs, stream[n:][:size])
		}
		stream = stream[n+int(size):]
	}
	return msgs, io.EOF
}

func FuzzFraming(f *testing.F) {
	f.Add([]byte("\x02hi\x00\x00\x03you"), uint16(0), uint8(0))
	f.Add([]byte("\x02hi\x05cut"), uint16(100), uint8(0))
	f.Add([]byte("\x02hi\x81\x80\x80\x08"), uint16(100), uint8(0))
	f.Add(bytes.Repeat([]byte{0xff}, 11), uint16(2), uint8(0))
	f.Add([]byte("\x00\x02hi"), uint16(60_000), uint8(200))
	f.Fuzz(func(t *testing.T, stream []byte, piece uint16, lead uint8) {
		// A long first message takes the buffer through its sizes.
		first, _ := appendMessage(nil, make(blob, int(lead)*2000))
		stream = append(first, stream...)
		got, err := receiveAll(&recording{stream: stream, piece: 1 + int(piece)})
		want, wantEnd := parse(stream)
		if !slices.EqualFunc(got, want, bytes.Equal) || !errors.Is(err, wantEnd) {
			t.Fatalf("got %d messages and %v; want %d and %v", len(got), err, len(want), wantEnd)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	client, server := overTCP(b)
	go each(server, func(m []byte) { _ = server.SendNow(blob(m)) })
	var request Message = make(blob, 100)
	for b.Loop() {
		wantErr(b, client.SendNow(request), nil)
		receiveN(b, client, 1)
	}
}
