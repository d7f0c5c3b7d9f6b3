package partition

import (
	"math"
	"slices"
	"time"
)

const (
	// rateTime is how long the rate of commands takes to forget all but a third of the past.
	rateTime = 10 * time.Second
	// A leader keeps the slot of one command in sampleEvery, up to sampleSize: a second's worth at peak.
	sampleEvery = 32
	sampleSize  = 512
	// leastSample is how many it needs to tell where the load is.
	leastSample = 64
)

// Load is what placement wants to know of a replica.
type Load struct {
	CommandsPerS, Bytes uint64
	// HistoryBytes is the part of Bytes that lies in segments.
	HistoryBytes uint64
	// Middle is the slot that divides a leader's latest commands most evenly, or 0 if it cannot
	// tell. The smaller side has SmallerPercent of them.
	Middle, SmallerPercent uint32
}

// Load is too slow to call for each request.
func (p *Partition) Load() Load {
	load := Load{CommandsPerS: p.rate.update(p.commands, p.host.Mono())}
	if p.store != nil {
		load.Bytes, load.HistoryBytes = p.store.Bytes(), p.store.HistoryBytes()
	}
	if p.leader != nil {
		own := p.views.Config()
		load.Middle, load.SmallerPercent = p.leader.sample.middle(own.GetSlot(), own.GetSlotEnd())
	}
	return load
}

// rate is a moving average that is brought up to date when it is read, and so costs nothing meanwhile.
// It begins at the first reading. Until it has a full past, it averages the one that it has.
type rate struct {
	// sum is of the rates between readings, each times its weight.
	sum, weight float64
	count       uint64
	at          time.Duration
}

func (r *rate) update(count uint64, now time.Duration) uint64 {
	if passed := (now - r.at).Seconds(); r.at != 0 && passed > 0 {
		kept := math.Exp(-passed / rateTime.Seconds())
		r.sum = r.sum*kept + float64(count-r.count)/passed*(1-kept)
		r.weight = r.weight*kept + 1 - kept
	}
	r.count, r.at = count, now
	if r.weight == 0 {
		return 0
	}
	return uint64(math.Round(r.sum / r.weight))
}

// slotSample is a ring of the slots of recent commands.
type slotSample struct {
	slots [sampleSize]uint16
	seen  uint64
}

func (s *slotSample) add(slot uint32) {
	s.slots[s.seen/sampleEvery%sampleSize] = uint16(slot)
	s.seen++
}

// middle looks only at [from, to), since older commands may be from before a split.
func (s *slotSample) middle(from, to uint32) (middle, smallerPercent uint32) {
	slots := slices.Clone(s.slots[:min(s.seen/sampleEvery, sampleSize)])
	slots = slices.DeleteFunc(slots, func(slot uint16) bool { return uint32(slot) < from || uint32(slot) >= to })
	if len(slots) < leastSample {
		return 0, 0
	}
	slices.Sort(slots)
	best := 0
	for i := 1; i < len(slots); i++ {
		if smaller := min(i, len(slots)-i); slots[i] != slots[i-1] && smaller > best {
			best, middle = smaller, (uint32(slots[i-1])+uint32(slots[i])+1)/2
		}
	}
	return middle, uint32(100 * best / len(slots))
}
