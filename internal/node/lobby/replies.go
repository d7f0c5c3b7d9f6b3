package lobby

import (
	"context"
	"net"
	"time"
)

const (
	// lookAgain is how often a request that holds replies looks for more room.
	lookAgain = relieveEvery / 2
	// expectTime is how long it waits for a reply that has been asked for again, which may turn out smaller or not come at all.
	expectTime = stallTime / 4
)

// lacking is how much more the request must reserve to take a reply, and others of some size in all. However many
// partitions reply, only about one page is encoded. The caller holds mu.
func (r *Request) lacking(reply, others int) int {
	return max(r.replies+others+reply+encodedCopies*max(r.largest, reply)-r.forReplies, 0)
}

// tryReserve is for replies. The caller holds mu.
func (r *Request) tryReserve(bytes int) bool {
	if r.ended || bytes > 0 && !r.tryAnnex(bytes) && !r.guest.TryReserve(bytes) {
		return false
	}
	r.forReplies, r.movedAt = r.forReplies+bytes, time.Now()
	return true
}

// Admit reserves the memory to keep, decode and encode a reply of this size, or reports false.
func (r *Request) Admit(reply int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expected = max(r.expected-reply, 0)
	r.noteChange()
	if !r.tryReserve(r.lacking(reply, 0)) {
		return false
	}
	r.replies, r.largest = r.replies+reply, max(r.largest, reply)
	return true
}

// Drop gives back the memory for so many bytes of the replies that it has admitted.
func (r *Request) Drop(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes = min(bytes, r.replies, r.forReplies)
	r.replies, r.forReplies = r.replies-bytes, r.forReplies-bytes
	r.hold(-bytes)
	r.noteChange()
}

// noteChange is for a caller who holds mu.
func (r *Request) noteChange() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// Await waits until it has reserved the memory with which Admit will accept a reply of this size.
// Calls take turns, so that each sees what the others have reserved.
//
// A request that holds memory for replies cannot stand in line for more, since it may be the very one that must give some back.
// So one such request at a time may overdraw the pool until it is answered, by one reply at a time.
func (r *Request) Await(ctx context.Context, reply int) error {
	r.mu.Lock()
	if r.awaiting == nil {
		r.awaiting, r.changed = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	r.mu.Unlock()
	select {
	case r.awaiting <- struct{}{}:
		defer func() { <-r.awaiting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for began := time.Now(); time.Since(began) < patience; {
		done, lacking, turn := r.tryToExpect(reply, time.Since(began) >= expectTime)
		if done {
			return nil
		} else if lacking > 0 {
			return r.reserve(ctx, lacking, &r.forReplies)
		}
		select {
		case turn <- struct{}{}:
			if !r.beginFinishing() {
				return net.ErrClosed
			}
		case <-r.changed:
		case <-time.After(lookAgain):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errNoRoom
}

// tryToExpect is one try of Await. A request that holds nothing for replies is told how much it lacks.
// Any other is given the turn to wait for, unless it has that.
func (r *Request) tryToExpect(reply int, othersAreLate bool) (done bool, lacking int, turn chan<- struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if othersAreLate {
		r.expected = 0
	}
	switch lacking = r.lacking(reply, r.expected); {
	case r.tryReserve(lacking):
	case r.forReplies == 0:
		r.expected += reply
		return false, lacking, nil
	case r.finishing == nil:
		return false, 0, r.guest.lobby.finishing
	case r.expected > 0:
		return false, 0, nil
	default:
		r.hold(lacking)
		r.forReplies, r.movedAt = r.forReplies+lacking, time.Now()
	}
	r.expected += reply
	return true, 0, nil
}

// beginFinishing is given the lobby's token, and reports false if the request has ended meanwhile.
// A guest that leaves need not end its requests, so the token goes back then too.
func (r *Request) beginFinishing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	finished := make(chan struct{})
	if r.finishing = finished; r.ended {
		r.endFinishing()
		return false
	}
	go func() {
		select {
		case <-finished:
		case <-r.guest.left:
			r.mu.Lock()
			defer r.mu.Unlock()
			r.endFinishing()
		}
	}()
	return true
}

// endFinishing is for a caller who holds mu.
func (r *Request) endFinishing() {
	if r.finishing != nil {
		close(r.finishing)
		r.finishing = nil
		<-r.guest.lobby.finishing
	}
}
