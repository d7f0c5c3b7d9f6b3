package hosting

import (
	"context"
	"errors"
	"time"

	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/partition"
	"keelson.dev/keelson/internal/transport"
)

const (
	// grantWait is how long a request for a link waits for the replica to fit. A gateway that has
	// lost its leader thus learns of the next one the moment that it is elected.
	grantWait = time.Second
	// followersFirst holds back a leader's offer to take stale reads.
	followersFirst = 20 * time.Millisecond
)

// ErrUnfit refuses a link.
var ErrUnfit = errors.New("the replica does not lead its partition, or cannot serve")

// Link waits until the replica fits, then has accept make the connection, and serves that in the
// background until the replica no longer fits.
func (h *Hosted) Link(ctx context.Context, follower bool, accept func() (*transport.Conn, error)) error {
	ctx, cancel := context.WithTimeout(ctx, grantWait)
	defer cancel()
	if follower {
		early, cancel := context.WithTimeout(ctx, followersFirst)
		h.await(early, func(l *loop) bool { return l != nil && !l.leading })
		cancel()
	}
	fits := func(l *loop) bool { return l != nil && (l.leading || follower && l.serving) }
	if !h.await(ctx, fits) {
		return ErrUnfit
	}
	link, err := accept()
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !fits(h.loop) {
		go link.Close()
		return nil
	}
	if !follower {
		h.loop.leaderLinks[link] = struct{}{}
	}
	l := h.loop
	l.working.Go(func() { l.serveLink(link) })
	return nil
}

func (l *loop) serveLink(link *transport.Conn) {
	defer link.Close()
	defer context.AfterFunc(l.ctx, func() { link.Close() })()
	caller := gateway.Answers{Conn: link}
	for {
		calls, err := gateway.ReceiveCalls(link)
		if err != nil {
			break
		}
		requests := make([]*partition.Request, len(calls))
		for i, call := range calls {
			requests[i] = partition.Decode(caller, call)
		}
		l.post(func() {
			for _, r := range requests {
				l.partition.Submit(r)
			}
		})
	}
	l.mu.Lock()
	delete(l.leaderLinks, link)
	l.mu.Unlock()
	l.post(func() { l.partition.Forget(caller) })
}
