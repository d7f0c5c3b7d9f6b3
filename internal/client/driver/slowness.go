package driver

import (
	"sync/atomic"
	"time"
)

// A cluster that is behind answers everything late. To take that for a failure would add to its load, since calls would be sent again,
// and by a longer way. So whatever waits on a link is given more time, by as much as that link's answers have lately taken. A link
// whose answers were prompt is left as soon as ever, and so is a node that is dead or frozen, which the pings find.

const (
	// slownessFactor times the slowest answer is added to each patience, up to maxAllowance.
	slownessFactor = 2
	maxAllowance   = int64(partitionPatience / sweepEvery)
	// An answer is remembered for slownessSweeps beyond the allowance that it gives.
	slownessSweeps = int64(2 * time.Second / sweepEvery)
)

// slowness is how long a link's answers have lately taken, in sweeps.
type slowness struct {
	// slowest is of the answers since the last sweep.
	slowest atomic.Uint64
	// allowance holds until the sweep forgetAt. Both belong to the supervisor.
	allowance, forgetAt int64
}

// note is for an answer from the log, which so many sweeps have found under way. One may be chance, however prompt it is.
func (s *slowness) note(sweeps int64) {
	if sweeps > 1 {
		raiseTo(&s.slowest, uint64(sweeps-1))
	}
}

func (s *slowness) sweep(now int64) {
	if needed := min(slownessFactor*int64(s.slowest.Swap(0)), maxAllowance); needed >= s.allowance || now > s.forgetAt {
		s.allowance, s.forgetAt = needed, now+needed+slownessSweeps
	}
}

// inherit is for a link that has had no answer yet.
func (s *slowness) inherit(from *slowness) {
	if from.allowance > s.allowance {
		s.allowance, s.forgetAt = from.allowance, from.forgetAt
	}
}

func (s *slowness) extra() time.Duration { return time.Duration(s.allowance) * sweepEvery }
