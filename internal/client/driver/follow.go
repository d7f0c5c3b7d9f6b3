package driver

import (
	"context"
	"sync"

	"keelson.dev/keelson/api"
)

// Followers that have come to the same place in one stream share a read. Whichever answer that gets has the records
// from that place on, so it is right for one who joins while the read is under way, once that has had an answer of its own.

// place is where a follower waits.
type place struct {
	namespace, stream, provenance string
	offset, epoch                 uint64
	limit                         uint32
	consistency                   api.Consistency
}

// sharedRead is the read of the first follower at a place.
type sharedRead struct {
	done chan struct{}
	// page is nil if the read has failed.
	page *api.ReadResult
}

// sharedReads are those that are under way. The zero value is ready.
type sharedReads struct {
	mu      sync.Mutex
	byPlace map[place]*sharedRead
}

func (s *sharedReads) join(at place) (read *sharedRead, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if read = s.byPlace[at]; read != nil {
		return read, false
	}
	if s.byPlace == nil {
		s.byPlace = map[place]*sharedRead{}
	}
	read = &sharedRead{done: make(chan struct{})}
	s.byPlace[at] = read
	return read, true
}

func (s *sharedReads) finish(at place, read *sharedRead, page *api.ReadResult) {
	s.mu.Lock()
	delete(s.byPlace, at)
	s.mu.Unlock()
	read.page = page
	close(read.done)
}

// readWithOthers answers a follower's read from an offset. The page must not be changed. No error is shared, since it may be the first follower's own.
func (d *Driver) readWithOthers(ctx context.Context, q *api.Query) (*api.ReadResult, error) {
	from := q.GetRead()
	at := place{q.Namespace, from.Stream, from.Provenance, from.GetOffset(), from.GetEpoch(), from.Limit, q.Consistency}
	for ctx.Err() == nil {
		read, first := d.sharedReads.join(at)
		if first {
			page, err := d.readAlone(ctx, q)
			d.sharedReads.finish(at, read, page)
			return page, err
		}
		select {
		case <-read.done:
			if read.page != nil {
				return read.page, nil
			}
		case <-ctx.Done():
		}
	}
	return d.readAlone(ctx, q) // which says how ctx has ended
}

func (d *Driver) readAlone(ctx context.Context, q *api.Query) (*api.ReadResult, error) {
	reply, err := d.Ask(ctx, q)
	return reply.GetRead(), err
}
