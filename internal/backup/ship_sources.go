package backup

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// suspectTime is how long a node that has not answered, or only slowly, is asked last.
	suspectTime = time.Minute
	// quickRead is a read of a log that keeps up with any partition. Slower ones are told apart by powers of two.
	quickRead = 100 * time.Millisecond
)

// sources remembers which nodes have been silent or slow, so that such a node delays one read and not each.
type sources struct {
	mu   sync.Mutex
	last map[string]lastRead
}

type lastRead struct {
	at time.Time
	// slowness is 0 for a quick read.
	slowness int
}

// suspectSlowness is above that of any read that has ended.
const suspectSlowness = 64

func (s *sources) suspect(addr string) { s.set(addr, suspectSlowness) }

// note is for a read that has succeeded. A suspect stays one, since only a node that is asked last gets all the time that it needs.
func (s *sources) note(addr string, took time.Duration) {
	s.set(addr, bits.Len64(uint64(took/quickRead)))
}

func (s *sources) set(addr string, slowness int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[string]lastRead{}
	}
	if slowness == suspectSlowness || s.slowness(addr) != suspectSlowness {
		s.last[addr] = lastRead{time.Now(), slowness}
	}
}

func (s *sources) slowness(addr string) int {
	if last := s.last[addr]; time.Since(last.at) < suspectTime {
		return last.slowness
	}
	return 0
}

// order spreads the partitions over their quickest nodes, and tells how many come before the suspects.
func (s *sources) order(partition uint32, addrs []string) (ordered []string, trusted int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slowness := map[string]int{}
	for i := range addrs {
		addr := addrs[(i+int(partition))%len(addrs)]
		if ordered, slowness[addr] = append(ordered, addr), s.slowness(addr); slowness[addr] != suspectSlowness {
			trusted++
		}
	}
	slices.SortStableFunc(ordered, func(a, b string) int { return cmp.Compare(slowness[a], slowness[b]) })
	return ordered, trusted
}
