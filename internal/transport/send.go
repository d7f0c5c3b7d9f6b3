package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
)

// maxReusedBytes bounds a send buffer that is kept for the next batch.
const maxReusedBytes = 2 << 20

// Message is what vtprotobuf generates. One that encodes to nothing is a ping.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Send queues all of msgs or, with an error, none. It never blocks, and has
// encoded them when it returns. It suits many goroutines that share a Conn.
func (c *Conn) Send(msgs ...Message) error {
	c.mu.Lock()
	mustWrite, err := c.enqueue(msgs)
	c.mu.Unlock()
	if mustWrite {
		go c.gather()
	}
	return err
}

// SendWait is Send, but waits for room rather than fail with ErrFull. It leaves
// half of the room to senders that cannot wait.
func (c *Conn) SendWait(ctx context.Context, msgs ...Message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.awaitBelow(ctx, MaxQueuedBytes/2); err != nil {
		return err
	}
	mustWrite, err := c.enqueue(msgs)
	if mustWrite {
		go c.gather()
	}
	return err
}

// SendNow is Send for a loop that has made its own batch. It never blocks
// either, but when it can it makes the system call itself, and wakes nobody.
func (c *Conn) SendNow(msgs ...Message) error {
	c.mu.Lock()
	mustWrite, err := c.enqueue(msgs)
	if !mustWrite {
		c.mu.Unlock()
		return err
	}
	batch := c.take()
	c.mu.Unlock()

	written := c.tryWrite(batch)
	if written == len(batch) {
		batch, written = c.next(batch, nil), 0
	}
	if batch != nil {
		go c.drain(batch, written)
	}
	return nil
}

// Queued returns how many bytes wait to be written.
func (c *Conn) Queued() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued
}

// enqueue reports whether the caller, who holds mu, has become the writer.
func (c *Conn) enqueue(msgs []Message) (mustWrite bool, err error) {
	if c.err != nil || len(msgs) == 0 {
		return false, c.err
	}
	if c.queued >= MaxQueuedBytes {
		return false, ErrFull
	}
	out := c.out
	for _, m := range msgs {
		if out, err = appendMessage(out, m); err != nil {
			return false, err
		}
	}
	c.queued += len(out) - len(c.out)
	mustWrite = !c.writing
	c.out, c.writing, c.sent = out, true, true
	return mustWrite, nil
}

func appendMessage(buf []byte, m Message) ([]byte, error) {
	size := m.SizeVT()
	if size > MaxMessageBytes {
		return nil, tooLarge(uint64(size))
	}
	if need := binary.MaxVarintLen32 + size; need > cap(buf)-len(buf) {
		buf = slices.Grow(buf, max(need, len(buf))) // append's gentler growth would copy a backlog many times
	}
	buf = binary.AppendUvarint(buf, uint64(size))
	end := len(buf) + size
	if _, err := m.MarshalToSizedBufferVT(buf[len(buf):end]); err != nil {
		return nil, fmt.Errorf("encode %T: %w", m, err)
	}
	return buf[:end], nil
}

func tooLarge(size uint64) error {
	return fmt.Errorf("%w: %d bytes, and the limit is %d; send it in parts", ErrTooLarge, size, MaxMessageBytes)
}

// gather lets the goroutines that are ready to run add their messages, and then writes.
func (c *Conn) gather() {
	runtime.Gosched()
	c.drain(c.next(nil, nil), 0)
}

// drain writes the rest of a batch, and then others until there are none.
func (c *Conn) drain(batch []byte, written int) {
	for batch != nil {
		_, err := c.socket.Write(batch[written:])
		batch, written = c.next(batch, err), 0
	}
}

// next accounts for a batch that the writer is done with, and returns the next
// one. Nil ends the writer's duty. An error leaves the socket open, because the
// peer's last messages may still be unread.
func (c *Conn) next(done []byte, err error) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.fail(err)
	}
	if done != nil {
		c.queued -= len(done)
		c.wake()
		if cap(done) <= maxReusedBytes {
			c.spare = done[:0]
		}
	}
	if len(c.out) == 0 {
		c.writing = false
		return nil
	}
	return c.take()
}

func (c *Conn) take() (batch []byte) {
	batch, c.out, c.spare = c.out, c.spare, nil
	return batch
}

var pingBytes = []byte{0}

// ping runs on every beat. An idle Conn also gives up its buffers here.
func (c *Conn) ping() {
	c.mu.Lock()
	idle := c.err == nil && !c.sent && !c.writing
	if idle {
		c.out, c.spare, c.writing = nil, nil, true
	}
	if c.sent = false; c.err == nil {
		c.pinger.Reset(beat)
	}
	c.mu.Unlock()
	if idle {
		_, err := c.socket.Write(pingBytes)
		c.drain(c.next(nil, err), 0)
	}
}

// awaitBelow waits until fewer than limit bytes are queued. The caller holds mu.
func (c *Conn) awaitBelow(ctx context.Context, limit int) error {
	for c.err == nil && c.queued >= limit {
		if err := ctx.Err(); err != nil {
			return err
		}
		if c.progress == nil {
			c.progress = make(chan struct{})
		}
		progress := c.progress
		c.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	return c.err
}

func (c *Conn) wake() {
	if c.progress != nil {
		close(c.progress)
		c.progress = nil
	}
}
