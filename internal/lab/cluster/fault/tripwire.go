package fault

import (
	"regexp"
	"sync"
	"time"
)

// holdTime is how long the goroutine that trips a wire stands still, so that a fault finds it there.
const holdTime = 250 * time.Millisecond

// tripwire finds a moment that would be over before anyone outside had seen it.
type tripwire struct {
	mu       sync.Mutex
	patterns []*regexp.Regexp // that are still to be matched, in this order
	tripped  chan string
}

// lay replaces any earlier wire. The channel gets the event that matches the last pattern.
func (in *Injector) lay(patterns []string) (*tripwire, error) {
	wire := &tripwire{tripped: make(chan string, 1)}
	for _, pattern := range patterns {
		compiled, err := regexp.Compile(pattern)
		if err != nil {
			return nil, err
		}
		wire.patterns = append(wire.patterns, compiled)
	}
	in.wire.Store(wire)
	return wire, nil
}

// Announce shows the tripwire a line of the node's log, or a change of names that its disk is about to make.
func (in *Injector) Announce(event string) {
	if wire := in.wire.Load(); wire != nil && wire.trips(event) {
		wire.tripped <- event
		time.Sleep(holdTime)
	}
}

func (w *tripwire) trips(event string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.patterns) == 0 || !w.patterns[0].MatchString(event) {
		return false
	}
	w.patterns = w.patterns[1:]
	return len(w.patterns) == 0
}
