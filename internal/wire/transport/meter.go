package transport

import (
	"context"
	"errors"
	"time"
)

// On a metered connection, a message that has begun must end, or grow by progressBytes, in each progressTime.
const (
	progressBytes = 64 << 10
	progressTime  = 10 * time.Second
	// memoryPatience is how long it waits for its memory. That time is not counted against the peer.
	memoryPatience = 30 * time.Second
)

// ErrTooSlow means that the peer has begun a message, and is not getting on with it.
var ErrTooSlow = errors.New("peer is sending a message too slowly")

// Meter accounts for the buffers of a connection whose peer is not trusted to be modest.
type Meter interface {
	// Hold is told of each change in their size that was not reserved. It is also called with 0 when the
	// peer has taken a batch, as a sign of progress. It must not block.
	Hold(bytes int)
	// TryReserve asks for memory that the connection can do without.
	TryReserve(bytes int) bool
	// Reserve waits for memory that a message needs. Nothing is read meanwhile.
	Reserve(ctx context.Context, bytes int) error
	// Scarce tells the connection to keep no large buffer just for the sake of its next batch.
	Scarce() bool
}

// modestBytes is the largest buffer that is kept while memory is scarce.
const modestBytes = 16 << 10

func (c *Conn) shouldShed(buffer []byte) bool {
	return c.meter != nil && cap(buffer) > modestBytes && c.meter.Scarce()
}

// SetMeter must come before any other call. It returns a context that ends when the connection has failed or is closed.
func (c *Conn) SetMeter(meter Meter) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter = meter
	c.life, c.endLife = context.WithCancel(context.Background())
	return c.life
}

// hold tells the meter, if there is one.
func (c *Conn) hold(bytes int) {
	if c.meter != nil {
		c.meter.Hold(bytes)
	}
}

// meteredSize is how large the read buffer may be for the next read, and has reserved that. A message gets all the
// memory that it needs at once. If each got a part and waited for more, they could use up the budget and never finish.
func (c *Conn) meteredSize() (int, error) {
	r := &c.in
	if r.awaited <= modestBytes && c.shouldShed(r.buf) {
		r.buf, r.filled = append(make([]byte, 0, modestBytes), r.buf...), false
	}
	needed := max(cap(r.buf), minReadBytes, r.awaited, len(r.buf)+1)
	if needed < r.metered {
		c.meter.Hold(needed - r.metered)
		r.metered = needed
	}
	if wanted := r.wantedSize(); wanted > needed && (wanted <= modestBytes || !c.meter.Scarce()) && c.meter.TryReserve(wanted-r.metered) {
		r.metered = wanted
	} else if needed > r.metered {
		waiting, cancel := context.WithTimeout(c.life, memoryPatience) // The peer will send its message again.
		defer cancel()
		if err := c.meter.Reserve(waiting, needed-r.metered); err != nil {
			return 0, err
		}
		r.metered, r.progressAt = needed, time.Time{} // The wait was not the peer's fault.
	}
	return r.metered, r.checkProgress()
}

// checkProgress fails if the message at the start of the buffer is coming too slowly.
func (r *reader) checkProgress() error {
	switch {
	case len(r.buf) == 0:
	case r.progressAt.IsZero() || len(r.buf) >= r.progress+progressBytes:
		r.progress, r.progressAt = len(r.buf), time.Now()
	case time.Since(r.progressAt) > progressTime:
		return ErrTooSlow
	}
	return nil
}
