package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// messagesForASpare in a slowBeat pay for one quiet connection's quick pings, which are then half as many.
	messagesForASpare = 2 * manySends
	// maxSpares keeps those pings at about a hundredth of a core.
	maxSpares = 64
)

// Spares lets a busy node promise quick pings to its quiet clients too. Its followers replace it quickly, and a client that seldom
// hears from it would otherwise go on waiting for a second or more. The zero value is ready, and is safe for concurrent use.
type Spares struct {
	messages atomic.Int64 // since then

	mu    sync.Mutex
	since time.Time
	left  int
}

// Share has the connection's messages pay for the Spares, and lets it take one while it has little to say.
func (c *Conn) Share(spares *Spares) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pace.quick.spares = spares
}

func (s *Spares) earn(messages int) {
	if s != nil {
		s.messages.Add(int64(messages))
	}
}

// take is good for a slowBeat.
func (s *Spares) take() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if age := time.Since(s.since); age >= slowBeat {
		inABeat := float64(s.messages.Swap(0)) * float64(slowBeat) / float64(age)
		s.since, s.left = time.Now(), min(int(inABeat)/messagesForASpare, maxSpares)
	}
	s.left--
	return s.left >= 0
}
