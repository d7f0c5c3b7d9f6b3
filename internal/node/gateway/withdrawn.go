package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// withdrawn has the tags of the queries that a client has given up. A look at all routes drops those, for many at a time.
type withdrawn struct {
	mu      sync.Mutex
	named   map[uint64]bool
	looking bool
	// sought is what the present look is for.
	sought atomic.Pointer[map[uint64]bool]
}

func (w *withdrawn) seeks(tag uint64) bool {
	tags := w.sought.Load()
	return tags != nil && (*tags)[tag]
}

// withdraw keeps no more tags than the client can have calls.
func (s *served) withdraw(tag uint64) {
	w := &s.withdrawn
	w.mu.Lock()
	defer w.mu.Unlock()
	if int64(len(w.named)) >= s.unanswered.Load()/callBytes {
		return
	}
	if w.named == nil {
		w.named = map[uint64]bool{}
	}
	if w.named[tag] = true; !w.looking {
		w.looking = true
		time.AfterFunc(orphansGather, s.lookForWithdrawn)
	}
}

func (s *served) lookForWithdrawn() {
	w := &s.withdrawn
	w.mu.Lock()
	w.sought.Store(new(w.named))
	w.named = nil
	w.mu.Unlock()

	s.gateway.withdrawOrphans()
	settled := s.settled.Swap(0)
	s.unanswered.Add(-settled)
	s.release(int(settled))

	w.mu.Lock()
	defer w.mu.Unlock()
	w.sought.Store(nil)
	if w.looking = w.named != nil; w.looking {
		time.AfterFunc(orphansGather, s.lookForWithdrawn)
	}
}
