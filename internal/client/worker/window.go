package worker

import (
	"container/list"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// A step whose busy key is in another partition needs a visit, which is short. If a crowd had visits at once, these would end
// while their steps wait for turns or for retry rights, and whoever came first in line would have none. So each key has a congestion
// window: only so many of a worker's steps have a seat in it, and the others wait in order, before they ask for their visits.

const (
	firstWindow = 256
	// leastWindow keeps the key at work while some steps are on their way to its site. Steps that need versions begin with it.
	leastWindow = 4
	// slowAttempt is how long an attempt may take, with its wait for a turn, before the line counts as too long.
	slowAttempt = 2 * api.TurnTime
	// seatTime is for how long a step that is stuck can keep its seat from the others.
	seatTime = 15 * time.Second
	// visitTrust is how long after its last attempt a step goes to its site without asking whether it is open there.
	visitTrust = api.TurnTime
)

// windows has one for each key for which a step has a seat. Its mutex guards them, and their seats.
type windows struct {
	mu   sync.Mutex
	keys map[crowd]*window
}

// crowd is those who want a key. Steps that need versions are kept apart, since only one of them can write it in each commit.
type crowd struct {
	key           string
	needsVersions bool
}

type window struct {
	all *windows
	crowd
	size    int
	seated  int
	waiting list.List
}

// seat is a step's place in a window, or in the line for it.
type seat struct {
	*window
	// granted is closed at since.
	granted chan struct{}
	since   time.Time
	inLine  *list.Element
	expiry  *time.Timer
	left    bool
}

func (all *windows) join(c crowd) *seat {
	all.mu.Lock()
	defer all.mu.Unlock()
	w := all.keys[c]
	if w == nil {
		if all.keys == nil {
			all.keys = map[crowd]*window{}
		}
		w = &window{all: all, crowd: c, size: firstWindow}
		if c.needsVersions {
			w.size = leastWindow
		}
		all.keys[c] = w
	}
	s := &seat{window: w, granted: make(chan struct{})}
	s.inLine = w.waiting.PushBack(s)
	w.admit()
	return s
}

func (w *window) admit() {
	for ; w.seated < w.size && w.waiting.Len() > 0; w.seated++ {
		s := w.waiting.Remove(w.waiting.Front()).(*seat)
		s.inLine, s.since, s.expiry = nil, time.Now(), time.AfterFunc(seatTime, func() { s.leave(0) })
		close(s.granted)
	}
	if w.seated == 0 {
		delete(w.all.keys, w.crowd)
	}
}

// leave gives up the seat, or the place in line, and changes the window's size. It does nothing the second time.
func (s *seat) leave(growth int) {
	s.all.mu.Lock()
	defer s.all.mu.Unlock()
	if s.left {
		return
	}
	if s.left = true; s.inLine != nil {
		s.waiting.Remove(s.inLine)
		return
	}
	s.expiry.Stop()
	s.seated--
	if growth < 0 || s.waiting.Len() > 0 {
		s.size = max(min(s.size, s.seated+1)+growth, leastWindow)
	}
	s.admit()
}

// awaitSeat reports false if the step has waited for too long, and should be put off.
func (s *step) awaitSeat(key string) bool {
	if s.seat != nil {
		return true
	}
	r := s.run
	s.crowded = false
	if s.seat = r.worker.windows.join(crowd{key, s.needsVersions}); isClosed(s.seat.granted) {
		return true
	}
	select {
	case <-s.seat.granted:
		return true
	case <-time.After(rerunPatience):
	case <-r.worker.stopping:
	case <-r.ctx.Done():
	}
	s.leaveSeat(false)
	r.leaveIfStopped()
	return false
}

// leaveSeat takes the seat out of the window if the step has met a crowd. Otherwise one that is done adds another.
func (s *step) leaveSeat(done bool) {
	switch {
	case s.seat == nil:
	case s.crowded:
		s.seat.leave(-1)
	case done:
		s.seat.leave(1)
	default:
		s.seat.leave(0)
	}
	s.seat = nil
}
