package logs

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// These bound the lines that wait for a slow reader.
	maxQueuedLines = 4096
	maxQueuedBytes = 4 << 20
	// flushTime is how long an ending node waits for its reader.
	flushTime = time.Second
)

// queue is a writer that never waits and never fails, since a replica's loop may be the one that logs.
// Each Write is a line. Those that find no room, or that the output refuses, are dropped and counted.
type queue struct {
	out io.Writer
	// report writes to out how many lines are missing.
	report func(dropped uint64) error

	// lines has nil for the end.
	lines   chan []byte
	bytes   atomic.Int64
	dropped atomic.Uint64
	ended   chan struct{}
}

func newQueue(out io.Writer, report func(dropped uint64) error) *queue {
	q := &queue{out: out, report: report, lines: make(chan []byte, maxQueuedLines), ended: make(chan struct{})}
	go q.run()
	return q
}

func (q *queue) Write(line []byte) (int, error) {
	size := int64(len(line))
	if size == 0 {
		return 0, nil
	}
	if q.bytes.Add(size) <= maxQueuedBytes {
		select {
		case q.lines <- bytes.Clone(line):
			return len(line), nil
		default:
		}
	}
	q.bytes.Add(-size)
	q.dropped.Add(1)
	return len(line), nil
}

func (q *queue) run() {
	defer close(q.ended)
	var reported uint64
	report := func() {
		if dropped := q.dropped.Load(); dropped > reported && q.report(dropped-reported) == nil {
			reported = dropped
		}
	}
	defer report()
	for line := <-q.lines; line != nil; line = <-q.lines {
		_, err := q.out.Write(line)
		if q.bytes.Add(-int64(len(line))); err != nil {
			q.dropped.Add(1)
		} else if len(q.lines) == 0 { // The gap comes after all that had waited.
			report()
		}
	}
}

func (q *queue) close() {
	late := time.After(flushTime)
	select {
	case q.lines <- nil:
	case <-late:
		return
	}
	select {
	case <-q.ended:
	case <-late:
	}
}
