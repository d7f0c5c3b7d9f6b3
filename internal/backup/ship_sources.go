package backup

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// suspectTime is how long a node that has not answered, or only slowly, is asked later than others.
	suspectTime = time.Minute
	// quickRead is a read of a log that keeps up with any partition. Slower ones are told apart by powers of two.
	quickRead = 100 * time.Millisecond
	// suspectSlowness is above that of any read that has ended.
	suspectSlowness = 64
)

// sources remembers which nodes have been silent or slow, so that such a node delays one read and not each.
type sources struct {
	mu       sync.Mutex
	silentAt map[string]time.Time
	// Each partition goes by its own reads. By those of all, they would all choose one node, and fill its link.
	last map[logSource]lastRead
}

type logSource struct {
	partition uint32
	addr      string
}

type lastRead struct {
	at time.Time
	// slowness is 0 for a quick read.
	slowness int
}

// noteFailure suspects no node that has failed at once, as one does while it restarts. It costs nothing to ask that again.
func (s *sources) noteFailure(addr string, took time.Duration) {
	if took < logTurn/2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silentAt == nil {
		s.silentAt = map[string]time.Time{}
	}
	s.silentAt[addr] = time.Now()
}

func (s *sources) noteRead(of logSource, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[logSource]lastRead{}
	}
	s.last[of] = lastRead{time.Now(), bits.Len64(uint64(took / quickRead))}
}

func (s *sources) slowness(of logSource) int {
	if time.Since(s.silentAt[of.addr]) < suspectTime {
		return suspectSlowness
	}
	if last := s.last[of]; time.Since(last.at) < suspectTime {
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
		if ordered, slowness[addr] = append(ordered, addr), s.slowness(logSource{partition, addr}); slowness[addr] != suspectSlowness {
			trusted++
		}
	}
	slices.SortStableFunc(ordered, func(a, b string) int { return cmp.Compare(slowness[a], slowness[b]) })
	return ordered, trusted
}
