package transport

import (
	"sync"
	"time"
)

// slowPatienceMemory is how long a patience that has run out lengthens that for later messages.
const slowPatienceMemory = time.Minute

// SlowPatience is how long a client's connections may be silent in the middle of a slow message. A new connection has to begin
// the message anew, and may stall in the same way. So the patience doubles whenever it has run out. It needs no upper bound,
// since it is never much more than the time that has already been lost. The zero value is ready for use.
type SlowPatience struct {
	mu sync.Mutex
	// tooShort is the longest patience that has run out lately, in beats, and at is when it did.
	tooShort int
	at       time.Time
}

func (p *SlowPatience) beats() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.at) > slowPatienceMemory {
		p.tooShort = 0
	}
	return max(slowMessagePatience, 2*p.tooShort)
}

// ranOut is given the patience that a connection had, so that several which fall silent together double it only once.
func (p *SlowPatience) ranOut(beats int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tooShort, p.at = max(p.tooShort, beats), time.Now()
}
