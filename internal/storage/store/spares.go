package store

import "keelson.dev/keelson/internal/base/prefetch"

const (
	// Rows up to maxSpareBytes take memory in steps of spareStep, so that one can have another's.
	spareStep     = 32
	maxSpareBytes = 2 << 10
	// maxRetired bounds the rows that wait for Recycle, and maxSpares the free ones of each size. The
	// garbage collector gets the rest.
	maxRetired = 4096
	maxSpares  = 128
	// The free ones together may take the store's share divided by sparesShare.
	sparesShare = 16
)

// spares give the memory of replaced rows to new ones. Most rows are replaced within milliseconds, when
// their memory is still in the processor's cache, which fresh memory never is.
//
// A row is retired once neither its layer nor a savepoint has it, and is free from the next Recycle.
// One that Get has given out, or that was ever frozen, is never reused.
type spares struct {
	retired   []*row
	free      [maxSpareBytes/spareStep + 1][]*row // by steps
	freeBytes int
}

func stepsFor(bodyBytes int) int { return (rowHeader + bodyBytes + spareStep - 1) / spareStep }

// retire takes a row that has left the active layer for good, or nil. A large one is of no use as a spare,
// and to hold it would keep a copy of a row for each write to it in an entry.
func (s *spares) retire(r *row) {
	if r != nil && !r.given && stepsFor(len(r.body())) < len(s.free) && len(s.retired) < maxRetired {
		s.retired = append(s.retired, r)
	}
}

// take returns memory for a row, whose header and body the caller must fill.
func (s *spares) take(bodyBytes int) *row {
	steps := stepsFor(bodyBytes)
	if steps >= len(s.free) || len(s.free[steps]) == 0 {
		r := allocateRow(steps * spareStep)
		prefetch.From(r, 2*min(steps*spareStep, maxSpareBytes)) // The next allocation of this size usually lies behind it.
		return r
	}
	free := s.free[steps]
	r := free[len(free)-1]
	s.freeBytes -= steps * spareStep
	free[len(free)-1], s.free[steps] = nil, free[:len(free)-1]
	return r
}

// Recycle ends all savepoints, and the life of all values from Peek.
func (s *Store) Recycle() {
	s.Forget()
	spares, limit := &s.spares, s.share()/sparesShare
	for _, r := range spares.retired {
		if s.strict {
			clear(r.body())
		}
		if steps := stepsFor(len(r.body())); len(spares.free[steps]) < maxSpares {
			spares.freeBytes += steps * spareStep
			spares.free[steps] = append(spares.free[steps], r)
		}
	}
	if spares.freeBytes > limit { // Sizes that are no longer written would keep their room.
		clear(spares.free[:])
		spares.freeBytes = 0
	}
	clear(spares.retired)
	spares.retired = spares.retired[:0]
}
