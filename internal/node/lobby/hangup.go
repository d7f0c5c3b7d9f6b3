package lobby

import (
	"context"
	"time"
)

// The server learns that a caller has gone only as it reads on, and a handler does not wait for that. In a node that
// has been paused, the request and its caller's hang-up have both long arrived.

const (
	// catchUpTime bounds the wait for the server to read what has arrived.
	catchUpTime  = 5 * time.Second
	catchUpEvery = 100 * time.Microsecond
)

// HasHungUp tells whether the caller of ctx's request has given it up, going by all that this machine has received so far.
func HasHungUp(ctx context.Context) bool {
	r := RequestOf(ctx)
	if r == nil {
		return ctx.Err() != nil
	}
	received, closed := arrivals(r.socket.Conn)
	// Over HTTP/2, a frame gives up one request. The server has acted on each frame before it reads again.
	for began := time.Now(); r.cut != nil && !closed && r.socket.digested.Load() < received; time.Sleep(catchUpEvery) {
		if ctx.Err() != nil || time.Since(began) > catchUpTime {
			break
		}
	}
	return closed || ctx.Err() != nil
}
