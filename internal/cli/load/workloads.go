package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
)

var (
	keys    = keelson.NewKeys[[]byte]("")
	streams = keelson.NewStreams[[]byte]("")
	queue   = keelson.NewQueue[[]byte]("jobs")
)

// keysEach is how many keys one caller writes in turn.
func (r *Run) keysEach() uint64 { return uint64(max(r.Keys/r.Callers, 1)) }

// key is that of a caller's request n.
func (r *Run) key(c *Caller, n uint64) string {
	return "key/" + strconv.FormatUint(uint64(c.id)*r.keysEach()+n%r.keysEach(), 10)
}

// auditKeys demands that each of a caller's keys holds the last value written to it.
func (r *Run) auditKeys(c *Caller) error {
	for n := c.done - min(c.done, r.keysEach()); n < c.done; n++ {
		value, err := keys.Get(c.ctx, c.client, r.key(c, n))
		if err != nil {
			return err
		}
		if !bytes.Equal(value, c.value(n)) {
			return fmt.Errorf("wrong answer: %s does not hold the value that was last written to it", r.key(c, n))
		}
		if err := keys.Delete(c.ctx, c.client, r.key(c, n)); err != nil {
			return err
		}
	}
	return nil
}

// Put overwrites keys.
func Put(_ context.Context, r *Run) (request, audit func(*Caller) error) {
	return func(c *Caller) error { return keys.Put(c.ctx, c.client, r.key(c, c.done), c.value(c.done)) }, r.auditKeys
}

// Swap overwrites keys on the version that the last swap gave, so a lost or doubled write is a conflict.
func Swap(_ context.Context, r *Run) (request, audit func(*Caller) error) {
	versions := make([]uint64, uint64(r.Callers)*r.keysEach())
	return func(c *Caller) error {
		version := &versions[uint64(c.id)*r.keysEach()+c.done%r.keysEach()]
		next, err := keys.Swap(c.ctx, c.client, r.key(c, c.done), *version, c.value(c.done))
		if err == nil && next <= *version {
			err = fmt.Errorf("wrong answer: the version of %s went from %d to %d", r.key(c, c.done), *version, next)
		}
		*version = next
		return err
	}, r.auditKeys
}

func (c *Caller) stream() string { return "stream/" + strconv.Itoa(c.id) }

// Append adds one record at a time to a stream for each caller. With retention, most records are
// gone before the audit, so a caller also reads its stream back each time it has filled it rereadAfter times.
func Append(_ context.Context, r *Run) (request, audit func(*Caller) error) {
	const rereadAfter = 8
	var kept uint64
	if r.KeepBytes > 0 {
		kept = max(r.KeepBytes/uint64(r.Callers*r.ValueBytes), 1)
	}
	request = func(c *Caller) (err error) {
		stagger := uint64(c.id) * rereadAfter * kept / uint64(r.Callers) // so that callers reread at different times
		switch {
		case kept == 0:
		case c.done == 0:
			err = streams.Retain(c.ctx, c.client, c.stream(), keelson.Retention{MaxBytes: kept * uint64(r.ValueBytes)})
		case (c.done+stagger)%(rereadAfter*kept) == 0:
			err = c.reread(kept)
		}
		if err != nil {
			return err
		}
		offset, err := streams.Append(c.ctx, c.client, c.stream(), [][]byte{c.value(c.done)})
		if err == nil && offset != c.done {
			err = fmt.Errorf("wrong answer: record %d of %s got the offset %d", c.done, c.stream(), offset)
		}
		return err
	}
	return request, func(c *Caller) error {
		if err := c.reread(kept); err != nil {
			return err
		}
		return streams.Retain(c.ctx, c.client, c.stream(), keelson.Retention{MaxAge: time.Millisecond})
	}
}

// reread demands that a caller's stream holds exactly its last kept records, or all of them if kept is 0.
func (c *Caller) reread(kept uint64) error {
	var n uint64
	if kept > 0 {
		n = c.done - min(c.done, kept)
	}
	for record, err := range streams.Read(c.ctx, c.client, c.stream(), keelson.ReadOptions{}) {
		if err != nil {
			return err
		}
		if record.Offset != n || !bytes.Equal(record.Value, c.value(n)) {
			return fmt.Errorf("wrong answer: record %d of %s is not the one that was appended", n, c.stream())
		}
		n++
	}
	if n != c.done {
		return fmt.Errorf("wrong answer: %s has %d records of %d", c.stream(), n, c.done)
	}
	return nil
}

// Jobs pushes to one queue, which every connection consumes. A request ends when its job reaches a
// handler. The handler's place is free again only after the ack, so acks keep pace too.
func Jobs(ctx context.Context, r *Run) (request, audit func(*Caller) error) {
	type inbox struct {
		awaited atomic.Uint64
		arrived chan struct{}
	}
	inboxes := make([]inbox, r.Callers)
	for i := range inboxes {
		inboxes[i].arrived = make(chan struct{}, 1)
	}
	handle := func(_ context.Context, job keelson.Job[[]byte]) error {
		in, n := &inboxes[binary.BigEndian.Uint64(job.Payload)], binary.BigEndian.Uint64(job.Payload[8:])
		if in.awaited.CompareAndSwap(n, n+1) {
			in.arrived <- struct{}{}
		} else if job.Attempt == 1 {
			r.side.Go(func() error { return fmt.Errorf("wrong answer: job %s is a second copy of another", job.ID) })
		}
		return nil
	}
	for _, client := range r.clients {
		r.side.Go(func() error {
			return queue.Consume(ctx, client, keelson.ConsumeOptions{Concurrency: max(r.Callers/r.Connections, 1)}, handle)
		})
	}
	return func(c *Caller) error {
		if _, err := queue.Push(c.ctx, c.client, c.value(c.done), keelson.PushOptions{}); err != nil {
			return err
		}
		select {
		case <-inboxes[c.id].arrived:
			return nil
		case <-c.ctx.Done():
			return fmt.Errorf("a job was pushed and never popped: %w", c.ctx.Err())
		}
	}, auditQueue
}

// auditQueue has one caller wait for the last acks.
func auditQueue(c *Caller) error {
	for c.id == 0 {
		info, err := queue.Describe(c.ctx, c.client)
		if err != nil {
			return fmt.Errorf("the queue was not seen empty: %w", err)
		}
		if info == (keelson.QueueInfo{}) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}
