package backup

import (
	"sync"
	"time"
)

const (
	// suspectTime is how long a node that has not answered, or only slowly, is asked last.
	suspectTime = time.Minute
	// cheapFailure is one that every read can afford.
	cheapFailure = 50 * time.Millisecond
)

// sources remembers which nodes have been silent or slow, so that a frozen one delays one read and not each.
type sources struct {
	mu       sync.Mutex
	silentAt map[string]time.Time
}

// noteFailure suspects no node that has failed at once, as one does while it restarts. It costs nothing to ask that again.
func (s *sources) noteFailure(addr string, took time.Duration) {
	if took < cheapFailure {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silentAt == nil {
		s.silentAt = map[string]time.Time{}
	}
	s.silentAt[addr] = time.Now()
}

// order spreads the partitions over their nodes, and tells how many come before the suspects.
func (s *sources) order(partition uint32, addrs []string) ([]string, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var trusted, suspects []string
	for i := range addrs {
		if addr := addrs[(i+int(partition))%len(addrs)]; time.Since(s.silentAt[addr]) < suspectTime {
			suspects = append(suspects, addr)
		} else {
			trusted = append(trusted, addr)
		}
	}
	return append(trusted, suspects...), len(trusted)
}
